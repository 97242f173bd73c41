# feed-17: One fast report made `close()` close the next recording's first epoch

**Found by** the clients tester, a model. Under the feed clock, a library feed had one report that was a second fast. The next recording's first epoch then read 0 for a true 2,000, closed, at coverage 1.

**Cause.** A feed may send the epoch after its own, and its end closed the newest epoch that had any row.

**Fix.** An epoch that the caller did not advance to stays open if it has fewer rows than the one before, and under k or under a tenth as many. The proxies already hold those rows and will count them when
the epoch closes, so their verdict is `unknown`. Never closing such an epoch was rejected: a program that sends two epochs and closes is following the manual.

**Test.** `FeedEndingsTest.oneFastClockDoesNotMakeAFeedCloseTheNextRecordingsFirstEpoch`.

**Cost.** A program whose last epoch is truly thin must `advanceTo` it, to get those verdicts.
