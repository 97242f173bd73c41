# core-50: a backlog makes a later epoch shed with room to spare

**Found by** `chaos`, with seeds 42006 and 42205 on [starved cores](running-the-sources-checks.md). A model tester of 0.5.0 saw 19% shed, and 45% once.

**How it shows.** An epoch takes a backlog of 74,000 reports, and sheds none. Two epochs later, 4% of the usual 28,000 are shed. Answers rightly say `complete: false`.

**Cause.** The next epoch's forecast is what the current one has had by the notice, plus what the one before had after it. A backlog that came after the notice is so expected again.
`LoadShedderTest` shows that with no epoch over capacity. The runs did not record the forecasts.

**The same mistake elsewhere.** A backlog that came before the notice, and overflowed, was expected again in the very next epoch. In the test, that shed up to 68% of a load that fitted.

**Fix.** Only what two epochs running have had is expected again, both in all and after the notice. The exception is an epoch that is being shed and has many other phones than the last, since that is no backlog.
`PhoneSample` tells the two apart, by the 1% of phones that are never shed.

**Options that lost.** "A forecast alone starts no overload" is four lines, and passes the first test. But it still expects a backlog again if that overflowed.
Scaling the last epoch's end up with the load suits a leap, but shed a sixth too much after a burst, which `LocalSurgeTest` caught.

**Test.** `LoadShedderTest.aBacklogThatFitsMakesNoLaterEpochShed` and `norDoesOneThatOverflowsWheneverItComes`. All six cases failed before.

**Cost.** If the same phones suddenly report too often, their share is set in advance only from the third epoch, not the second. Each row is now hashed once more on a proxy's loop, as it was only while shedding. That was not timed.

**What is left.** The first epoch after a lasting overload is still shed, since feeds must hear of its share before it begins.
