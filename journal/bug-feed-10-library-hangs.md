# feed-10: `close()` hung on one future report, or on a listener that threw an `Error`

**Found by** the `feeds` tester, a model.

**The future report.** A feed that started before the cluster had its time sent a row from tomorrow. The answer `retry` counts as a possible delivery, so the later `future` was not final,
and the feed waited for that day. `Sender` now holds parcels back while there is no time, and refuses those that turn out to be too far ahead. Answering `unknown` after a while was rejected: the true verdict can be had.

**The listener.** Only a `RuntimeException` was caught. Anything else broke off a parcel's verdicts halfway, so they were given again, or for ever. `Feed` now catches every `Throwable`, and the next call throws it.

**Tests.** In `FeedEndingsTest`: `aReportFromTomorrowThatIsSentBeforeTheClusterHasItsTimeIsRefused`, `aListenerThatThrowsAnErrorHearsEachVerdictOnceAndFailsTheNextCall`.

**Cost.** None measured.
