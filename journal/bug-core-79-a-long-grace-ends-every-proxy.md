# core-79: a long grace ended every proxy

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** With `grace: 60s`, three proxies of 256 MB at 92% of their limit all ran out of direct memory, with no fault.

**Cause.** Seven epochs' rows were held, where the limit allowed for about two. The pool had no bound, and grew 64 MB ahead of need.

**Fix.** The pool grows ahead only within [the account](one-account-of-memory.md). Rows may take what a tally of all tables would leave of it, up to a half.
If the epochs of one grace would not fit that half, the limit of reports is lower, so that phones are shed evenly. With epochs of 10 s it never is.

**Test.** `MemoryAccountTest.aLongGracesRowsFitBesideTheTables`. In the tester's script, at 90% of the limit, no report was refused and no proxy exited.

**What is left.** Under a long grace and a long carry together, with full tables, rows have only a quarter of the account. Reports beyond that are `overloaded`.
