# core-51: an epoch was acknowledged with one holder, though no proxy had failed

**Found by** a model's reading of this journal. [A run on starved cores](bug-test-15-the-first-fault-did-not-wait.md) had lost up to 38% of the carried phones on 0.4.0, and was never repeated.

**The run, repeated.** `chaos --seed 1 --duration 10s --faults pause --within-budget` ran four times on 0.5.0, on two cores each. None broke P1 or P3. Two passed; two were late, and one of those also refused too many reports as `late`.
A simulation that starved all proxies by random amounts, and killed one just after a decision, lost nothing in 400 runs. It took minutes, so it was not kept.

**How it showed.** Reading found three ways to one holder, and tests aimed at the first two showed the loss. Each has 150,000 carried phones, and kills one proxy as an epoch is decided.

| Way | Phones left |
|---|---|
| A standby whose scans were 30 s behind dropped its parcels, and meant to copy the new table later | 99,712 |
| A standby had just replaced a stalled one, and was still fetching the old tables. The next decision ended that, and the old holder let them go. | 109,245 to 134,687 |
| After two failed attempts, the sealer did without a standby | Only reasoned. It needs every other proxy to fail a call while the ledger still commits. |

**Fix.**

- A standby that is far behind keeps its old table and the parcels until it has the copy, and scans them if the tallier is lost first (`TableRebuild`).
- No epoch is sealed while a table is in one site and its second copy is being rebuilt, not even to avoid a gap. A new standby that is late with its inventory is waited for, until it answers or falls silent.
- The last resort is deleted. If no standby gets the parcels, the attempt fails.

**What is left.** A proxy that is dead, has restarted, or alone is 30 s behind has used up the fault budget. Its shards have one holder until they are copied, and `status --check` fails meanwhile.
Waiting for that copy would make every failover late.

**What failed.**

- Making a named standby always scan, however far behind. Copying is far cheaper, so the backlog lasted longer, and `ScarceCoresTest` was 17 s late ten epochs in.
- Waiting for the second copy only until 45 s after the close. A slower copy still lost 9,454 phones.
- Holding back stand-ins too while a new standby is silent. That is often the dead leader, so `StandInTest` failed.

**Test.** `StarvedStandbysTest`. Six of its seven cases failed before.

**Cost.** If a proxy stalls at a close and the tables then take over an epoch to copy, the next epoch is late by the difference. If they take over a minute, it is a gap. That was seen only in simulation, on links of 45 and 100 kB/s.
