# cover-54: a JSON request that is sent again reads as lost

**Found by** a model tester, on a real cluster.

**How it showed.** One proxy answered 503 for 5 s, and the client sent its requests to the next. Every phone was counted, but under a carry of 120 s, ten epochs read `false`. Each minute, 2% of the phones switched off.

**Cause.** A refused request opens an interruption for a carry, and every phone that ran out in it counted as lost.

**Fix.** Once requests are no longer refused, only phones beyond the usual number count. While they are, all do, since those stand for the new phones that a lost request would have brought. It needs cluster version 6.

**A crowd that switches off** within a carry of a refusal still reads `false`. If the body was never read, that is right: the crowd's reports may have been in it.
`RefusedJsonTest.aCrowdThatSwitchesOffAfterAnUnreadRequestLooksLikeWhatWasInIt` has both runs, and they store the same manifests.

**Test.** `RefusedJsonTest.butNotIfItIsSentAgain` failed before. Its other case shows that a request which is not sent again is still missed.

## A body that was read, in 0.7.0

Its crowd still read `false`. Matching its reports with their copies seemed to need a new message between proxies.

**Fix.** The proxy that refuses it sends [marks](senders-and-marks.md) of its phones, and the tables do the matching. A copy makes the phone stand, and without one exactly those phones are missing.
`RefusedJsonTest.butNotAfterOneThatWasRead` was marked, and passes. `theReportsOfARequestThatWasReadAndNotSentAgainAreMissing` is its twin.

**Cost.** Up to 80,000 marks under way in a proxy that is refusing for lack of room.

**Where it does not help.** A proxy that answers 503 can't pass marks on either, so its request is as one that was never read. So is a body with an unreadable report, one that declares dropped reports, and one beyond that bound.
