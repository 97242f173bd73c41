# ops-62: `status --check` does not read the sheets of places back

**Found by** [a review](review-of-towns-repair-and-sheets.md) on real processes. It is open, and has no test. No answer was wrong.

A cluster had 12,000 places in 12 sheets. The last five bytes of one sheet were overwritten on all four storage servers and on one proxy.
`status --check` exited with 0 and said "All is well", and all five copies stayed damaged. The manual says that it first has every file read back.
The gateway was then restarted. It refused questions about places with 503 for about 25 s, until the leader had supplied storage again.

**The cause.** Neither scrub knows of sheets. `SheetServer` reads one back for each `lacking-sheets` call, which the leader makes to storage every 30 s. For the 99 sheets of 100,000 places, a round takes 50 minutes.
Only an operator makes that call to a proxy.

Nothing has been tried. Both scrubs could have `SheetServer` read every sheet, and a damaged one could count as its node's problem.
