# cover-16: a silence of some seconds left a count short at coverage 1

**Fixed for a source whose reports are spread evenly, but for one epoch of a library feed.**

**Found by** reading the code, by a model, and later shown on real processes by the `v-cover` tester, a model.

**How it showed.** A source dropped its reports for 4 s. Phones that report every 20 s were then out for an epoch, at coverage 1.

**Cause.** Only a whole epoch without a report was a silence.

**Fix.** A scan notes in which tenths of an epoch a source's reports were made. If it usually has all ten, and now lacks one, that is a trouble. Like any short one, it lasts only if 1% more phones than usual fall silent.

| What went wrong in that | Fix | Test, which failed before |
|---|---|---|
| One epoch without a hole was enough, so a client whose holes keep coming was always in trouble. | It takes a carry without any, and holes that keep coming become a [habit](bug-cover-23-a-second-silence-ends-as-whole.md). | `ShortSilenceTest.holesThatKeepComingDoNotMakeThoseWhoSwitchOffMissing` |
| One harmless hole in a client's first minute turned the rule off for good: 6,857 of 8,500 read coverage 1. | `Usual.from` moves up at a hole, and so counts the even epochs. A field of its own would have been a new format. | `RepeatedTroublesTest.aHarmlessHoleInAClientsFirstMinuteHidesNoLaterOne` |
| The library was left out. A feed that closes in mid-epoch leaves the same hole, and the proxies hear of its closing only after that epoch. | A trouble that is only a hole ends when the feed turns out to have closed. | `ShortSilenceTest.soAreThoseOfALibraryFeed` |

**Cost.** A few rows of each source are read twice.

**What stays.** A silence under a tenth of an epoch is not seen. Nor is one of a source whose times often have holes, as with batches or under 150 reports an epoch, or whose stragglers fill them.

Phones that run out in the very epoch of a library feed's hole are missed only from the next, since it may be closing. Where the hole lies says nothing if the feed lags. At the defaults those are phones that report less often than every 25 s.
The feed would have to say at once that it has ended, which is a new field on the wire. `ShortSilenceTest.evenThoseThatRunOutInTheEpochInWhichItBegins` is expected to fail.

**A hole by chance.** `FaultSimulationTest` found a feed of 30 reports an epoch that left a tenth empty by chance, and then closed. Its phones were missing, with no fault. Holes now count only for a source with 150 reports an epoch.

The `v-last` tester, a model, counted what `RandomFeedsCoverageTest` excuses in its 200 seeds. A batching feed's silence of 38 s read 1.000 for a true 0.177 (seed 129), and one of 14.5 s, 90 s into an even feed's next run, 1.000 for 0.740 (seed 119).
Sound batching feeds read 0.96 for 1 with no fault (seed 196), and 0 after a clean close (seed 67). These were seen only in the model.

Seed 2216 has the library's first epoch: its silence begins half a second before an epoch ends, so the hole is in the next. It is expected to fail.
Of 400 seeds, 11 have an epoch after their first 50 s that is over 0.1 too high. Ten follow a silence: eight in a feed that sends in batches, and two in a run that had been well for under a carry.
Taking a sudden fall of such a source's phones for a loss would also take a crowd that switches off for one, so that was left.
Counting a hole in any even source that is over five epochs old, steady or not, was tried on 2,000 seeds. It mended two (260 and 393) and broke one (944, 1.000 for a true 0.761), so it was left too.

**Closed by [named sources](named-sources.md).** Each feed declares the longest jump of its newest time, which stragglers can't fill, and a closing feed is no longer excused. `SilencesTest` has silences from 2 s, in new and batching feeds too. The tests named above this paragraph went with the old design.
