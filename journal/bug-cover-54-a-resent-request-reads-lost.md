# cover-54: a JSON request that is sent again reads as lost

**Found by** a model tester, on a real cluster.

**How it showed.** One proxy answered 503 for 5 s, and the client sent its requests to the next. Every phone was counted, but under a carry of 120 s, ten epochs read `false`. Each minute, 2% of the phones switched off.

**Cause.** A refused request opens an interruption for a carry, and every phone that ran out in it counted as lost.

**Fix.** Once requests are no longer refused, only phones beyond the usual number count. While they are, all do, since those stand for the new phones that a lost request would have brought. It needs cluster version 6.

**A crowd that switches off** within a carry of a refusal still reads `false`. If the body was never read, that is right: the crowd's reports may have been in it.
`RefusedJsonTest.aCrowdThatSwitchesOffAfterAnUnreadRequestLooksLikeWhatWasInIt` has both runs, and they store the same manifests.

**Still open** where the body was read. Its reports could then be matched with their copies, but those go to another proxy, and may be batched anew.
That takes a new message between proxies, with something of each phone in it, and was not tried. `RefusedJsonTest.butNotAfterOneThatWasRead` is expected to fail.

**Test.** `RefusedJsonTest.butNotIfItIsSentAgain` failed before. Its other case shows that a request which is not sent again is still missed.
