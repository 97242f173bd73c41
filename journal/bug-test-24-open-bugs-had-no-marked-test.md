# test-24: open bugs had no marked test, and the README no list

**Found by** a model that read release 0.5.0. Only four of its open bugs had a test that was expected to fail, and most were on no list.

**Cause.** `KnownIssuesTest` checked that each mark had a row, but not that each row had a mark. The README had a second, shorter list.

**Fix.** The README has the one list. Each bug on it has a marked test, but for a last group that says that it has none.
Where a bug has several cases, often only some have a test; its file says which.

**Test.** `KnownIssuesTest.everyKnownIssueHasSuchATestOrSaysThatItHasNone`.
