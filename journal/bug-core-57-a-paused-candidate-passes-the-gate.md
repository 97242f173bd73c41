# core-57: the start gate assumes that no candidate is paused for long

**Found by** [a model's review](review-of-ledger-tests-and-limits.md). It is only reasoned, and **open**.

**How it could show.** A candidate gets a member's vote, and is paused for over 6.4 s before anyone else hears of its term. Meanwhile the voter loses its disk, starts again, and votes for another candidate in the same term. That term then has two leaders.

**Cause.** If a voter does not answer, the gate waits out the longest election, and then takes it for over.

**Test.** None, and nobody has tried to show it. It takes two faults at once, and a pause that begins between a vote and the winner's first call.
