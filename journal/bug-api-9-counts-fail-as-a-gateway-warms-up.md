# api-9: counts fail as a gateway warms up

**Fixed.** In nine runs of `bench --rough --history 14d --places 300 --board`, 707, 190, 0, 0, 0, 1,347, 3,146, 211 and 0 counts failed in the minute of warm-up.

**Cause.** They are [the refusals of an overload](gateway-overload.md), as far as can be told. A light question is counted on the gateway's one loop.
In its first seconds under load, a count took that loop 1.3 to 1.5 ms, so it could not do 1,000 a second, while its threads stood idle. The first board was counted there too, and took 2 to 8 s.

**Fix.** A batch's items, and a key's counts while eight or more wait, [go to the threads in groups](cheaper-reads.md#boards). In three runs none failed in the warm-up, and the first board took under a second.
It costs a hand-over for each step of a group.

**Test.** `QuestionSchedulerTest.aLightQuestionLeavesTheLoopOnlyWhileItsKeyHasABacklog`.

## Refusals after the warm-up

In one of those three runs, 386 counts got 503 after the warm-up, on a host that kept the machine's cores waiting for 290 s. That was not traced.
A key's bodies were read two at a time, and each read takes two turns of the loop, which would cap it when threads are slow to wake. Half of its threads may now read, which is six on 32 cores. Nine runs since have had no failed count, in the warm-up or after it. One waited 143 s for its host, and the others whose wait was noted under 15 s.

A warm-up's p99 is still 0.2 to 1.0 s. [That was not traced](the-citys-cores.md#what-stands-in-the-way).
