# cover-41: refused JSON is charged to its certificate

**Found by** a model tester, on a real cluster.

**How it showed.** 630 kiosks named a source in their bodies. A proxy died, and 118 of them always got 429. 10,080 phones read 8,192, and `complete: true`.

**Cause.** A refusal counted against the source that has the certificate's name, which did not exist.

**Fix.** Every request that is refused as a whole counts against the source that its body names, a 400 too. A body is read even if too many requests wait.
One that can't be read counts against each source that its certificate has named to that proxy.

**Test.** `RefusedJsonTest`.

**Cost.** A 429 costs the parsing of its body. Sources that share a certificate share the blame for an unread one.
A proxy that has never read a body of that certificate still charges the certificate's name.
