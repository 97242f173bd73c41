# test-33: no test holds eleven clauses of the judge

**Found by** [leaving each clause out](last-sender.md#each-clause-left-out). **It is open.** No test is marked: the missing tests are the bug.

- Without any one of eleven clauses of `SenderJudge` and its helpers, no test failed. Eight of those runs were cut off after 150 s. That entry lists the clauses.
- No test in CI has [a resting standby](resting-standby.md) on real threads. `checker/record/record.py --crowd 240000 takeover` has, but CI does not run it.
- `chaos` [missed two planted bugs](second-review-of-the-last-senders-rule.md#the-planted-bugs) in the judge until their runs had a longer carry, or more phones. So its default load would miss them too.

**The fix to make.** A scenario for each clause, or else its removal, and a checked run with enough phones for a standby to rest.

A model's review found one more. `FullTablesTest.tablesThatFillTheMemoryLeaveRoomForReports` gives the tables' size to a method that now reads it from the account of memory, so it no longer tries full tables.
