# core-22: JSON that is sent to a cut-off site hangs, and is lost

**Found by** the `record1` tester, a model.

With five proxies in three sites, a site of two lost its links to the others. Requests to it hung for over 20 s and then got 200 with `unavailable`, so the client did not resend: 6,856 reports were lost.

The site's two proxies could tell each other the time, so a request's feed connected. It could get no receipt, which needs two sites.

[The fix of core-5](bug-core-5-a-cut-off-proxy-never-answers-json.md) covers it: a proxy answers 503 unless one of *another site* is up. `JsonFaultsTest.soDoesASiteThatIsCutOff` holds it to that.

**Cost.** None beyond core-5's: such a client must send its body to another proxy.
