# ops-63: one source's 1,024 feeds locked out every other feed

**Found** by a tester, which is a model, on 0.7.0. With a feed for each of a source's parts, the next `feed` said only that the connection closed, and `status` said "All is well".

**Cause.** A node took 1,024 links of each role, and closed any other without a word.

**Fix.** `LinkQuota` allows four links for each MB of heap, from 1,024 to 8,192. A caller beyond that stays among the handshakes, which are bounded, and each of its calls fails with the limit's name. `status` names it too, and the manual states it.

**Test.** `LinkQuotaTest.aFeedForEachPartOfOneSourceLocksNoOtherOut` failed first.

**Cost.** More links may take more memory. Their buffers and calls have the same bounds as before.
