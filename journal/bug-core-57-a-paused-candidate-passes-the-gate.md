# core-57: a paused candidate counted a vote that had been given again

**Found by** [a model's review](review-of-ledger-tests-and-limits.md), by reasoning.

**How it showed.** Five real members ran in one process. A candidate got one vote, and its election thread was suspended with its other requests unsent.
That voter lost its disk, passed its gate, and helped another member win the same term. The candidate woke, got a third vote, and led that term too.
Three voters can't show it, since the gate then waits for the candidate.

**Cause.** If a voter does not answer, the gate waits out the longest election, 6.4 s. But Ratis looks at its clock before it waits for a vote, and not after, so it counts one more after any pause.

**Fix.** A candidate counts no vote that arrives over 6.4 s after it first asked in that term (`ElectionDeadline`). All of a winner's votes are then given before the emptied voter asks, so it learns of the term.

**An option that lost, on paper.** Asking each voter twice needs no clock, but slows every failover, and fails if two lose their disks.

**Test.** `ElectionDeadlineTest`. The run above had two leaders before the fix, and one after. It is not kept, since it takes 20 s and needs `Thread.suspend`, which later JDKs lack.

**Cost.** None: Ratis means to give such an election up. The rule needs a clock that runs on through the pause, which that of a suspended machine may not.
