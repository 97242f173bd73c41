# cover-26: a small town whose phones seldom report reads complete

**Found by** a model, reading the rule for [named sources](named-sources.md).

**How it shows.** One source has 8,000 phones that report every 20 s, and a town of 200 that report once a minute. The town reads about 58% of its people, at `complete: true`.
`carry-too-short` is judged for the whole source, and the town's absences are 1% of its phone time. A town whose rows are all late, but not past `max-delay`, is the same.

**Options.**

| Count, by tile | Verdict |
|---|---|
| The sample's absences | One sampled phone that is back after 50 minutes stands for 4,800 phone epochs, and would show to storage. Held back like any count, a town needs 1,600 returns an epoch. |
| The sampled phones that are out, as a flag with little noise | 400 phones are 25 ± 5 of the sample. By arithmetic, a limit that hides them misses one such town in five. |
| New phones | No memory, but it flags every station exit, airport and edge of the service area for good. |
| All phones, in squares that the sample points to | The list of squares would put single phones into the ledger, and a real feed would list them all. |
| **Phones that came back from a silence, and have run out again** | Built. Each counts once, so the patches' usual holdback hides it. |

**Fix.** The tables remember every phone that has run out, for up to an hour. One that comes back is expected again for four times its silence, and is *lapsed* if it runs out in that time.
Each epoch in which it reports in good time takes a quarter off, so a town that was off once is soon ordinary again. A return from its source's outage marks nobody.

Patches store the lapsed as a third number. A state on the town's tile would have made the whole service area `null` for good, and adding them to `missing` would state a coverage from a count that is only a lower bound.
An area is `false` and `null` from 4% lapsed: the promised 5% of 8,000, less three deviations of the holdback. The source with the most of them fails `lapsed`, so `status` says what to do.

A real replay then read `true` in 5 of 19 epochs, for a town of 8,000 with 5.5% out. A quarter of its lapsed were in tiles too small to show them, and so went to the square's empty ground.
They are now shared out among the peopled tiles even where noise could explain them (`ScatteredLapsesTest`).

**Cost.** Tables hold up to a quarter more phones. `Eviction` keeps those that are expected back first, and then the newest; one in 16 of the rest stays as the sample.
That takes one more pass over each table's times. Where phones switch off so fast that a town's are evicted before their next report, only its sampled sixteenth is seen.
**That is open,** and no limit, since the input differs: `ThinLossesTest.aTownOfSeldomPhonesShowsAmongPhonesThatComeAndGo` was expected to fail. No further fix was tried.

**Tests.** `BadRowsTest.norIfTheyAreOneSmallTown` and `thatTownIsRememberedWhileHalfOfItsSourceSwitchesOff`; `SwitchedOffPhonesTest.evenIfATownThatWasOffBeforeSwitchesOffAgain`.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. The tables evict phones that lived for over a carry first, and `complete` is `null` if briefer ones must go.
