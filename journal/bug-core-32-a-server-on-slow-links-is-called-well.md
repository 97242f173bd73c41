# core-32: "All is well" while a storage server's links are too slow to use

**Open. No fix has been tried yet.** Found by the `core4` tester, a model, while testing [core-30](bug-core-30-a-cut-off-server-is-called-well.md).

**How it shows.** One of four servers had links of 900 ms each way, and `status --check` passed. Another server was killed, and 78 counts got 503: "can't reach most storage servers". No answer was wrong.

    checker/record/record.py --seed 4403 --feeds lib --scale 0.4 --warm 12 'slow:storage:900&well:12&kill:storage2@3+22'

**Cause,** from reading. A gateway names only a server that has been silent for 8 s. This one answers, but too late to count towards the majority that an open window needs.

**Test.** The gateway's `CutOffServerTest.aServerOnSlowLinksIsNamedOrMakesAMajority` is expected to fail. In virtual time the hole is at 600 and 700 ms, where one count in twenty fails; from 800 ms the server is named.
