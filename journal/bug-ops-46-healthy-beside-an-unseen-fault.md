# ops-46: `status --check` passes while the next fault is not safe

**Found by** model testers and developers.

**How it showed.** The check passed beside a damaged copy until the scrubber read it, which can take nine hours.

**Cause.** A node reports the faults that it has noticed, and `status` took no news for good news.

**Fix.** A check that would pass first has every server read its files back, and then asks again.

**An option that lost, on paper.** Asking only for a recent scrub would pass beside any bit that flipped since.

**Test.** `LostDataIT` flips a bit in each of a server's segments, and finds them mended once the check passes.

**Cost.** A check that passes reads all of storage, at the disks' speed. One that fails costs no more than before.

## Faults that take time to measure

The check once passed 20 s after [a follower was starved](bug-core-45-a-follower-with-slow-tallies.md), and was reasoned to miss a newly thin link for a minute. In virtual time:

- A slow proxy is named at its second late tally, and then in each of 150 s (`SlowTallyTest`). One late tally is what a pause gives too, and with 10 s epochs the second can take over 20 s to come.
- A link to a distant site that turns thin is named after 10 to 15 s (`SlowNodeTest`).

A link that only padding can measure kept its proof for a minute, so a check just after it turned thin passed. A check that would pass now has each proxy measure its links again (`MEASURE_LINKS`).
In `MeasuredLinksTest.aCheckDoesNotRestOnTheProofFromBefore`, the statuses are healthy a second after the fault, and name the link once that call returns.

**Cost.** While reports flow, such a check sends padding and takes some seconds longer, 30 at most. A link that is too fast for 32 MiB of padding is not judged.
