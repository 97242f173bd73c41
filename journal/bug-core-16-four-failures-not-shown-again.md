# core-16: Four failures that were not shown again

**Found by** earlier benchmarks and fault runs. The testers, who are models, did not show them on version 2's last commit. **All four are open.** Only the third can be made to happen at will: `DamageTest.aServerWithAFlippedBitIsNotWell` is expected to fail.
No fix of it is possible short of reading every file for each `status`, since a bit may flip just after any read. The block still has two sound copies, so the next fault within the budget loses nothing. The other three were not tried.

| What | Seen | What is known |
|---|---|---|
| 15.3 s from sending to counting | 100 million phones, with the leader and a storage server killed | The scan takes most of it. [Paged pulls](bug-core-2-a-distant-follower-makes-counts-late.md) remove round trips after a kill; that was not measured at this size. An earlier attempt at this release also found that a returning proxy made such epochs late, and evened out the tallies. That is speed work, and was not taken over. |
| No settled leader for 40 s | All members killed, at a load average of 240 | Slow starts and TLS handshakes. |
| "All is well" with a damaged copy | Damage in a file that nothing reads | The scrubber reads 250 kB/s, so 8 GB take nine hours. |
| A cold gateway 4 to 6 s behind | Started before the cluster had data, then 1,000 counts a second | It had nothing to [rehearse](cold-gateway.md) on. |
