# est-49: no alert when only the range passes the threshold

**Found by** a tester, a model. A circle's forecast peak was 471 (385 to 712), and the threshold 520.
The example printed "CALM: no crowd is there or expected". The one that it replaced, on the same cluster, printed "UNKNOWN: up to 712 people may be there".

**Cause.** [States go by the estimate's value](batches-and-watches.md). An event has the range, but none is sent while the state stays `below`, so no client of `above` can get the warning back.
It matters most where the estimate [reads low](bug-est-46-a-crowd-that-ends-at-the-outline.md). The changelog does not mention the loss.

**Fix.** The state `possible`, for a `high` that is over the threshold. The example prints "UNKNOWN: up to 712 people" for it, as it used to.

**Cost.** More events, most of all on a first day, when a forecast's range is wide.

**Tests.** `WatchTest.aThresholdInsideTheRangeIsNotCalm`, and the example in `PartnerIT`.
