# ops-62: `status --check` did not read the sheets of places back

**Found by** [a review](review-of-towns-repair-and-sheets.md) on real processes. No answer was wrong.

A cluster had 12,000 places in 12 sheets. The last five bytes of one sheet were overwritten on all four storage servers and on one proxy.
`status --check` exited with 0 and said "All is well", and all five copies stayed damaged. The manual says that it first has every file read back.
The gateway was then restarted. It refused questions about places with 503 for about 25 s, until the leader had supplied storage again.

**Cause.** Neither scrub knew of sheets. `SheetServer` reads one back for each `lacking-sheets` call, which the leader makes to storage every 30 s. For the 99 sheets of 100,000 places, a round takes 50 minutes.

**Fix.** A scrub now has each proxy and storage server read all its sheets (`scrub-sheets`). `SheetScrub` hands a sound copy to a node that lacks one, from the operator's folder or any node, and has it read them again.
It says what it replaced, and exits with 1 if any is left.

| Option | |
|---|---|
| A damaged sheet is its node's problem, and the leader mends it | The leader supplies only storage, so a proxy would stay unwell for good. |
| The operator calls `lacking-sheets` once for each sheet | It needs no new call, but rests on a counter that the leader moves too. |
| **One call, and the operator mends** | It has the folder, which may hold the last sound copy. |

**Test.** `BackupIT` damages all seven copies, and then puts a folder in the way of one. Its first form passed `--check` and mended nothing.
With the operator's copy damaged too, `--check` failed and named every node, and `restore` and another scrub mended them. That was run once, and is not in the test: the leader may fetch a copy while the test is still damaging them.

**Cost.** Each node reads up to 96 MiB more in a scrub. A cluster with no sheets makes no call.
