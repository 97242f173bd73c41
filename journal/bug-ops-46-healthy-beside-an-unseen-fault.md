# ops-46: `status --check` passes while the next fault is not safe

**Found by** model testers and developers. It is open.

**How it shows.** The check passes beside a damaged copy until the scrubber reads it, which can take nine hours.
It also passed beside [a starved follower](bug-core-45-a-follower-with-slow-tallies.md) in two runs of three. By reasoning, it misses a newly thin link for a minute.

**Cause.** A node reports the faults that it has noticed, and `status` takes no news for good news.

**Not tried.** Having `--check` require a recent scrub, and keeping a follower's warning for longer. `status --scrub` finds the damage today.

**Test.** `DamageTest.aServerWithAFlippedBitIsNotCalledWell` is expected to fail. No test shows the other parts.
