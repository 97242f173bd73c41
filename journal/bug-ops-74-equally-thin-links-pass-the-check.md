# ops-74: equally thin links pass `status --check`

**Open.** **Found by** a tester, which is a model. Release 0.7.0 passes such links too.

**How it showed.** Three proxies took 150,000 phones, so each copied 120 kB/s, and every link between them was held to 250 kB/s. Epochs were in time, and the check said that all was well.
Then the leader was killed. The next two epochs' verdicts took 16.7 and 29.9 s, and no third came in 45 s. That is one run, on busy cores. With free links and 523,449 phones, they took 12.5 s.

**Cause.** `ThinLinks` names a link only if another is three times as quick, since it takes links that are all slow for a sign of load. That holds even after padding has failed three times.

**Test.** `BusyLinksTest.itIsNotWellWhenNoLinkHasRoom`, which is marked. It shows the check that passes, and not the late verdicts.

**A fix** was not tried. It must tell thin links from busy machines, or [healthy links are called slow](bug-ops-65-healthy-links-were-called-slow.md) again.
