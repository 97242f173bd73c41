# api-28: flows get 410 up to 4 h 15 min before they expire

**Open.** **Found by** a tester, which is a model.

**How it shows.** With a retention of 8 hours, the flows of 10:00 to 11:00 get 410 at 14:00, while that hour's counts keep their bytes. `FlowAnswerTest.aClosedHourIsAnsweredForAsLongAsItIsKept` is marked.

**Cause.** `complete` goes by the manifests of the 4 h 15 min before the window. Once those have expired, the same bytes can't be given.

**Not tried.** Storage could keep manifests, without their blocks, five hours longer, but they hold counts that the retention promises to delete. Or each hour's block could carry the faults that it rests on, in a new version of its format.
A smaller step is for `FlowProgress` to carry the last slot with any fault, which would keep every hour whose lead-in had none.
No gateway can do it alone: two histories that differ only by an expired fault leave the same data, and must get different answers.
