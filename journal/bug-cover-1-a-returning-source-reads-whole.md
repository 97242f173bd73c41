# cover-1: coverage was 1 in the epoch in which a failed source returned

**Found by** the `record`, `feeds` and `proxies` testers, all models.

**How it showed.** A JSON client, or a paused library feed, came back 8 s into an epoch. Its town read 1,911 of 8,575 phones at coverage 1.0, closed for good.
With phones that report every 30 s, three epochs did.

**Cause.** `MissingPhones` judged each source afresh in each epoch. One report made a source well, and every phone of it that had yet to report was then taken to have switched off.

**Fix.** A source stays failing until it has delivered for a carry, since a phone that is on reports within that. The count of epochs that it still owes is in the ledger
(`CoverageMemory`, `SourceHealth`). A wall-clock gap is a silence of every source, so phones whose carry ran out during gaps are missing too.

**What did not work on paper.** Starting the count again after every empty epoch keeps a client that posts every 20 s failing for ever, and all its switched-off phones missing for an hour.
So a silence shorter than the carry does not start it again. The price is that two such outages in quick succession are owed one carry between them.
Marking each phone as missing for an hour keeps those that switched off during a hiccup.

**Tests.** `TownCoverageTest.aSourceThatReturnsLateInAnEpochLacksThePhonesThatHaveYetToReport`, `phonesThatRanOutDuringGapsAreMissing` and
`aSourceThatSendsInBatchesDoesNotKeepThoseWhoSwitchOff`.

**Cost.** Phones that switch off during a source's fault, or in the carry after it, are missing until that carry ends. Where the feed has said how many reports it lost, no more phones than that are
(`aFeedThatLosesAFewReportsIsNotShortOfAllWhoSwitchOff`).

**What stays.** A feed is back for 10 s, and half of its phones are still silent. They may report in the next 20 s, or never: the input is the same, and the truths are 0.5 and 1.
Only null is right for both, and null is for every area at once, so each hiccup of one feed would take all estimates. It errs low. `CoverageLimitsTest.aFeedThatIsBackLacksNoPhonesThatHaveSwitchedOff` is expected to fail.

**It can fail `chaos`.** Seed 6106, with `--duration 70s --faults kill,split,empty-disk,old-disk,mute,isolate,flipped-bit,torn-write,full-disk`, read 0.9939 for a true 1 in one epoch, seven after the unruly feed was muted for 4 s.
The log has that feed failing from the mute on. By the code, about 85 of its phones are off at any time. They gather while it fails, and then show if the holdback's draw is small.
`CoverageLimitsTest.norDoesOneThatWasCutOffOnceItsPhonesAreBack` shows the same in the simulation, and is expected to fail. It reads 0.876 both before and after the fix of [cover-23](bug-cover-23-a-second-silence-ends-as-whole.md).
That fix may make it likelier after a second fault, since a source now stays steady; this was not measured.

The seed's first fault comes before any of that feed's phones has run out, so nothing is usual yet. In a replay, the feed had no rows for a whole carry, and then 101 to 119 silent phones for seven epochs, beside about 175 counted.
`PromisesIT`'s mixed faults first harm a feed in their seventh round, after 25 s of faults and six recoveries, of 45 s in all.

| Tried | Why not |
|---|---|
| Bound the missing by the reports that the feed lost while it was unheard | Worked out from that replay: it missed about 1,500 reports, so the bound never holds the 119 back. The library sends such reports again, and they are then in two epochs' counts. |
| Allow for the usual silent phones of each epoch that has gathered them | The usual number was 0 in that replay. |
| A source is well once it counts as many phones as before | It calls a short count whole. In the simulation a feed came back with 400 new phones while its slow ones were still out, and their tile read 1.0 where it now reads 0.83. Nor did the marked test pass. |

**What would do.** The feed would have to say that its input never stopped, and that it has sent again all that still stands. That is a new field on the wire.

**Closed by [named sources](named-sources.md).** `complete` no longer goes by who is silent, so phones that switch off beside a healthy feed change nothing (`SwitchedOffPhonesTest`). During a fault, `coverage` compares the source's phones with those that it had, so a steady turnover cancels. A net fall during the fault is [a loss that nobody can see](../docs/promises.md#losses-that-nobody-can-see). The tests named above this paragraph went with the old design.
