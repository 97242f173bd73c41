# core-55: an acknowledged epoch was answered with an old prediction

**Found by** a model tester of release 0.5.0, who asked for each epoch as its verdicts came.

**How it showed.** Three of four storage servers were down for 35 s while a crowd came. As the queued epochs were published, answers about them were predictions from before the outage:
5,000 (4,957 to 5,043), where 10,000 were stored. A repeat gave 47 such answers of 450.

**Cause.** A busy gateway keeps `now` on the last epoch for up to 0.4 s while it fetches a new one. A question escaped that only by naming the very newest epoch.
That is the same as naming any later one only while epochs come one at a time.

**The same mistake elsewhere.** `max_staleness` was checked against the newest epoch, while the answer came from the lagging one. So an answer could be older than its question allowed: by an epoch, or by a whole outage.

**Fix.** `WindowResolver` asks both things of the epoch that it would answer from. If the question names any later time, or that epoch is too old for it, it gets the newest.

**Test.** `LaggingNowTest` has a case for each. Both failed before.

**Cost.** Such questions wait for the fetch, as those that named the newest epoch always did.
