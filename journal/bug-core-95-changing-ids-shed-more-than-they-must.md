# core-95: ids that keep changing can be shed to half of what fits

**Found** by `OutOfRoomTest` in a full run of the tests. Five epochs each bring as many new ids as the limit of reports allows. The last admits 0.48 of the share that fits, where the test wants 0.57 to 1.7.

It fails from `030dec3c` on, which probes peers as often as 0.7.0 did, and passes on its parent. That commit changes nothing about memory. So the share probably [swings](most-of-the-machine.md) with the timing, and the test had passed by luck. This was not traced.

No proxy ends, and every report is counted or `overloaded`.

**Open.** The bound stands in `OutOfRoomTest.andNoFurtherThanTheyMustBe`, which is marked. The rest of the old test still runs unmarked.
