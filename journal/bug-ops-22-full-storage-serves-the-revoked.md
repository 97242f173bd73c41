# ops-22: a storage server with a full disk let a revoked certificate in

**Found by** the `operator3` tester, a model.

**How it showed.** `cert revoke` exited with 1 and named the server, which went on serving that operator. `node drain` and `resume` of other nodes failed after 30 s.

**Cause.** A catalog took effect only once it was on disk.

**Fix.** It takes effect as soon as its signature is checked. The server still confirms it, and hands it on, only once it is stored.

**Test.** `FullDiskTest.aFullServerGoesByANewCatalogThoughItCannotStoreIt`.
