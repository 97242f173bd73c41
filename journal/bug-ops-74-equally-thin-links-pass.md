# ops-74: `status --check` passes when all links are equally thin

**Found** by a new tester, which is a model. 0.7.0 has it too. Three proxies took 150,000 phones, with every link between them held to 250 kB/s. Epochs were in time, and the check said "All is well".
After the leader was killed, verdicts took 16.7 and 29.9 s. That was one run, on busy cores.

**Cause.** `ThinLinks` names a link only if another is three times as quick, even when it has failed its probe.

**Open.** No fix was tried, and no test shows it.
