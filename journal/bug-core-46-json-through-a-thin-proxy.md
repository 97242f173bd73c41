# core-46: a JSON request to a proxy on a thin link can miss its epoch

**Found by** the last sweep of [racing late work](racing.md), once. **It is open.**

**How it showed.** Five proxies in sites 12 ms apart, on a busy machine. One follower's connections carried 10 kB/s for 12 s. Once `status --check` passed again, the leader was starved of CPU as the next epoch closed.
17 JSON reports took 15.1 s from sending to counting. Nothing was lost.

    checker/record/record.py --scale 0.5 --proxies 5 --sites --distance 12 'slow:leader:450@1.0+12' 'rate:follower:10@0.5+12' 'stutter:leader:300@0.9+12'

**Cause.** The record was not kept, so this is from its summary. The reports were sent 2 s before their epoch's end, during the thin link, and were counted in the next epoch, which the starved leader made 3.1 s late.
They probably waited at the thin proxy until their own had closed. A proxy answers JSON with 503 only once its round trips to half of the others average 300 ms, and a link that is only thin may never show that.
Two earlier runs with such a link, and no second fault, gave 13.5 and 14.2 s. Whether 0.4.0, which took a proxy for slow sooner, would have turned the request away was not tried.

**Fix.** None was built. A proxy could answer 503 once a request's own batches have had no receipt for a second, so that the client tries another while there is time. That goes by the work, and would replace the limit on round trips.

**Test.** None yet. `JsonFaultsTest.aClientOfASlowProxyIsCountedInTime` has only delayed links.
