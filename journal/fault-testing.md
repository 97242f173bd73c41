# Fault testing

The problem: show that P1 to P7 hold in real processes, with a judge that does not share the servers'
mistakes. [docs/promises.md](../docs/promises.md) describes what was built.

## Decisions

| Question | Chosen | Why not the other way |
|---|---|---|
| How to see what storage receives | A relay that holds the run's certificates | A hook in the server would record what the server chose to show, and would ship. |
| How to judge a cloak | Decide whether the reports can be assigned to the objects | Running a second cloak and comparing would be a copy of the algorithm, and can't allow for `unknown` reports. The sets that objects may draw from are nested, so one pass from the cells up decides it. The check needed no change when the cloak gained its margin. |
| How to catch an early acknowledgement | Compare its time with storage's replies at the relay | Waiting for a kill to land in a window of milliseconds needs luck. This way every epoch is a test. |
| How to hit a step | The relay holds the frame in question until the fault has struck | In the traces read, blocks and manifest were mostly 15 to 100 ms apart, which a timer does not hit reliably. |
| What a partition does to bytes | Holds them, and delivers them late | Closing connections tells both ends at once, which is the easy case. That is a separate fault, `flap`. |
| How a short run reaches a slot's end | Every clock is offset so that the hour strikes mid-run | One run in five would have crossed a slot, and one in sixty the hour at which blocks change servers. |
| Freshness with 2 s epochs | An epoch and 5 s | 15 s would let a failover take 12 s. The tests in `mvn verify` demand the plain 15 s, since nine JVMs may be sharing two cores. |
| How to judge the other routes | Heat maps and densities by a scan of each cell; CSV and device counts by the count that they restate | A second scan for each format would repeat the first, and test the checker more than the gateway. |
| How to judge `coverage` | By the share of reports that an epoch missed, from above and below | The first check looked for holes in a feed's sequence. Feeds resend to a proxy that restarts, so holes hardly occur, and it passed a planted bug. The second excused every partition of several proxies, which is just where `coverage` was wrong. |
| Where planted bugs live | Patches, compiled into a copy of the jars | A switch in a server is a way to break a promise in production. |

## Bugs found in Throng

**Counts failed when a manifest reached only one server.** Seed 27 cut the leader from storage as its
first manifest passed the relay. Gateways took that epoch as the newest, but the servers that held its
blocks had no manifest yet and said that they held nothing. Five counts got 503 in 200 ms, within the
fault budget. Making the gateway wait for the homes passed a replay of that seed, but four of the next
fifty seeds failed in the same way: one passing replay proves little. Gateways now relay the manifest.

**Replacing a proxy could stop the ledger for ever.** Seed 1010 never ended. The logs showed the new
proxy going silent at the very entry that made it a voter. Ratis 3.3.0 promotes a listener by waiting
for its election timer to end, while it holds a monitor that the timer takes each time it wakes. Two
stock servers with timeouts of 1 to 2 ms hung in 6 of 20 promotions, and in 0 of 20 with the listener's
timer stopped first, which is what `ListenerPromotionFix` does. (With 2 to 4 ms, 30 tries had shown nothing.) One
hung member was fatal only because `node remove` revoked the old voter in the same step; votes now move
when a proxy drains. The run hung too, since `drain` waits a day; it now gives up after three minutes.

**Ports were picked inside the kernel's outgoing range.** On machines whose range starts lower than
Linux's default, 11 of 50 seeds failed because a connection had taken a stopped node's port.

**A replay at full speed lost reports.** With one-core proxies saturated, two seemed silent at once, the
sealer's 3 s of patience had been spent on an attempt that failed, and 1 to 2% of reports were refused as `unavailable`.
The wait now starts when it is first needed, and is 30 s under the feed clock. The same runs then lost none.

**Compilers starved a cluster on few cores.** On two cores the short runs failed, and on four, 4 of 50 seeds took 7.1 to 10.6 s
to count a report, against the run's limit of 7 s. In the worst, every core had been busy for 34 s after thirteen JVMs
restarted together. A local cluster on four cores or fewer now leaves out the optimizing compiler, and the same 50 seeds on the same
machines then passed. One earlier run at full
size, on a machine whose cores were all taken by other programs, took 19.5 s over its first failover.

**`coverage` was 1 for epochs that had lost half of their reports.** Seed 3006 paused every node for 2 s. The
epoch was sealed on waking, and 47% of its reports were late. On 48 machines, seed 3201 split the proxies two from
three with the feeds reaching both sides. The two gave receipts, the three took them for dead, and 41% were lost.
Counts were exact over what was stored, but nothing told the partner that they were short. The sealer now counts a
stall against coverage. The first fix for the split counted a shard as lost only if the three held none of it, and seed 5303
still lost 41% at a coverage of 1. The likely cause is that a small JSON feed reached the three, with a few rows for every
shard. Without that condition, seed 6303 gave 0.594 for epochs that counted 59.4%. The epoch in which the split
began still gave 0.90 for 75%, and the checker only counted such epochs. Once it failed on them, and had rounds made to split the proxies,
0.2.0 proved worse than that. Seed 7001 put the feed on the smaller side: all 30,000 of its reports were lost, at a coverage of 0.59. Seed 7002 killed
two proxies and lost nothing, also at 0.59. Guessing from which proxies answer could not be patched; coverage is now measured against
what the feeds say they sent, and both seeds pass.

**A few JSON reports lowered `coverage` without bound.** Seeds 7011 and 7013 killed two of three proxies, and epochs that lost nothing got
0.977. A JSON request does not say what it sent, so its rows were scaled up by the share of proxies in doubt. Reading that line showed that
with every proxy in doubt, one such report would give a coverage of 0. The rule was documented, so the check could have been widened to
fit it; the server was changed instead. Rows are now scaled up only while most proxies are sound, and both seeds pass.

**A disk from before the loss of the whole ledger corrupted its member.** Seeds 4012 and 4100 emptied every proxy's
disk, and later gave one its old disk back. The new ledger had started again at term 1, so both histories had entries
of the same term and index, which Raft takes to be the same entries. One member never caught up. The other spliced the
two logs and said that it was up. A third of all reports were `unknown` from then on, since feeds kept asking that
proxy for their verdicts. Twelve losses of the ledger in a row had passed: it took the second fault. (The other 14 short seeds and three
full-size runs of that commit passed.) A cold start now
moves on to a term taken from the clock, and a feed turns to another proxy when one can't give a verdict. Both
seeds then passed, with 15 new short ones, a long one and three at full size.

## Faults that the run lacked

Release 0.3.0 passed 374 rounds, yet lost data and gave wrong answers when it was run as an operator would. The run had four
blind spots. It had no history, so repair was over at once. After a fault it waited for three copies by its own count, and then an epoch more,
where an operator waits for "All is well". Every disk that it put back was of the same history. And it broke a node's clock or
disk only while the node was down. The faults below were written from those symptoms and the docs, and first run against 0.3.0's servers.

| `chaos --seed 1 --once-each --faults` | What 0.3.0 did |
|---|---|
| `removals-in-turn` | All was well 2 s after the first removal. After the second kill, 184 blocks had one copy or none. |
| `kills-in-turn`, with `--epoch 10s --duration 70s` | Each of three rounds lost 8.7 to 8.8% of an epoch, whether the second kill came at 6.0 s or at 9.5 s. |
| `foreign-files` | An hour of 23,880 people read 23,050. 138 findings of wrong answers, and 134 of changed ones. |
| `forked-disk` | 1,702 and 756, beginning before the disk came back, since the gateways had run on through the restore. The server never healed. |
| `clock-jump` | Epochs were published 40 days early, and the reports that followed were all `late`. |
| `no-descriptors` | Two minutes after a 2 s shortage, a server still could not open an hour's manifests. |
| `deleted-folder` | The server could not write for the next two minutes. |
| `lost-hour` | The 503 named no hour. |

Against the fixes they found one more bug: storage now healed a deleted folder, but a proxy waited for ever for its ledger's folder to come
back (seed 3, with `--faults no-descriptors,deleted-folder --duration 150s`).

| Question | Chosen | Why not the other way |
|---|---|---|
| How to get a history | Publish two made-up epochs an hour to the real servers. 48 hours make about 600 files on each, in 15 s. | Real proxies would have to be restarted in each hour, with a jump of the clock that they now refuse. Repair and damage go by files, not by epochs. |
| How to get a fork | Publish a second history with the cluster's own key, let the gateways serve it, and put the first back | A restore in mid-run would turn acknowledged epochs into gaps, and every check would need an excuse for that. |
| How to move a running clock | libfaketime, which costs 0.3 µs a reading | The offset in the settings is read at a start, and proxies that start 40 days later are a different case: that may be true. |
| How to judge "All is well" | Count the copies when it is said, and go on to the next kill | Waiting for a block to be lost for good needs a far longer history. `node remove` waits for the repair, so `status` is watched while it runs. |

`kills-in-turn` needs a restart within the epoch. On two cores a restart under load took 9 to 10 s, and with 6 s epochs 0.3.0 passed. So in CI,
whose epochs are 2 s, this fault shows only that the cluster survives it. The planted bug runs with 10 s epochs.

## Checking version 2

With carry, an epoch's phones no longer follow from its own verdicts, and with a secret holdback no weight can be predicted. The checks were written
from the docs, beside the servers. On the first real cluster, each total and pool agreed with them.

| Question | Chosen | Why not the other way |
|---|---|---|
| Who is in an epoch | Walk each phone's reports from the newest, and stop at the first that the proxies surely took and remember. Each report on the way is a possible position. | One table stepped forward, as the proxies keep it, can't hold two outcomes of an `unknown` report or of a lost carry. |
| How to judge the cloak | Replay the pools with the stored weights, and bound what each passes on | The sets are no longer nested: walkers may be in a vector or among the still. A flow would decide that an assignment exists, but so it does if everyone is put in the rest object. |
| How to see the holdback | One sample of each large pool: its users less its weight. Test their mean and spread. | Reading the secret would repeat the cloak. Samples of one pool in later epochs are nearly the same number, and small pools release only when theirs is low. |
| That it follows from nothing public | Feed two clusters the same file, and compare their dumps | No statistic of one run can tell a secret from a public seed. |
| How to get regions from 30,000 phones | Draw two thirds into two crowds, 16 times smaller than the city | A smaller holdback would leave the default untested. More phones don't fit on CI's two cores. |
| A place's truth | Bounds: perhaps present from its first position inside until it is 150 m away, surely if it was never outside | Replaying the anchor would copy the rule, which changed twice while this was written. |
| How a dead feed tests coverage by area | The feed has one district | With phones dealt evenly among feeds, one national figure passes. |
| `carry` in a run | 12 s | At 30 s a dead feed's round takes a minute. Rough phones are up to 8 s late, so much less would lose some without a fault. |

What it found:

| Finding | Figure |
|---|---|
| Forgotten phones cost `coverage` for one epoch only, though rough phones take several to report again | After two of three proxies were killed: 0.66, then 1.0 while 14% and 2.4% were missing. Mended. |
| Districts were weighed by the tiles that an area touched | 0.135 for a truth of 0.065, in a circle that touched one tile of a live district. They are weighed by area since. |
| An area with parts of a dead and a live district | 0.31 for a truth of 0.075. The manifest did not say where in a district its phones are, and lists its fullest tiles since. That gave 0.119, as the other phones were still shared by area; they are placed by patches of 4 by 4 tiles since. |
| A lost ledger forgot how many phones there had been | 1.0 for a truth of 0.939. Manifests carry a headcount since. As first written, it gave away the number of phones when that was under k. |
| After every proxy has forgotten its phones, `coverage` is a guess for the whole service area | 1.0 for 0.06 in one run, and 0.69 for 0.98 in another of the same seed. Open. |
| A leader whose links are slow is kept | With 100 to 200 ms each way, 9.0 s from sending to counting, of 7 s allowed. It hands over since, but the first epoch still took 9.5 s. |

Three failures were the checker's own:

- A feed was cut off before some rough phones had ever reported, and no coverage can miss those. All phones are punctual in the first epoch.
- A poor fix that a fault has made too old is still `inaccurate`, so that verdict does not prove that the proxies have it. It was one phone in 29,774. Near a fault, such a report is unknown.
- A surge's phones stop at once, and those that were shed counted as missed for the rest of their carry: a truth of 0.57 with nobody real missing. Coverage may miss them or not.

## Bugs found in the checker

- At 4 million phones, three predictions had a `min` 100 above the scan's. The index was right. JTS's
  union of a swept polygon's parts left cracks of no width, so regions across them were only "partly"
  inside. With that seed's polygons, 16 of 880 sweeps differed; none does now that cracks are ignored.
- Saving the old disks paused each node in turn, and that was not counted as a fault beyond the budget.
- The first run that lost every ledger disk failed P6: storage had received blocks of an epoch that became a gap. That is
  one cloak, and the only safe outcome, so it is allowed in such a round and in no other.
- That allowance covered the whole round, recovery included, and nothing checked the notices that make such blocks safe. A server that
  gave none would have passed unless a loss landed within milliseconds of a release. Every block is now held to its notice.
- Reports with the verdict `unknown` never counted as missed. They now do, as far as the stored weight has no room for them.
- The other cluster's seed was the complement of the run's, and both have the same `Long.hashCode`. So the "foreign" segments were
  the cluster's own, but for the last hour's. A run that failed on 0.3.0 hid this, since it had a fork as well. Each fault is now shown to fail alone.
- A server that claimed an epoch and gave no block for it counted as a copy. That is just what a foreign segment makes 0.3.0 do.
- Under `no-descriptors` every server exited without a word. The JDK reads `/proc` to see whether the checker lives, and took it for dead.
- Seed 3100 failed because the documented rule for device counts had changed, and the checker had not.

## A wrong guess about noise

On a machine shared with other work, at load averages of 80 to 200 on 32 cores, about one seed in
four missed freshness or availability. Seeds with unrelated faults failed in the same ten seconds,
which gave the cause away. The first guess was the disk, so the run timed a sync five times a second;
in five such failures the longest took 0.9 s, and it was the nodes that got no CPU. The run now also notes when every core
is busy. It still fails such a seed: a rule that excuses slow runs would excuse a server that spins.

## The runs of release 0.3.0

Release 0.3.0 (commit `af02e1a`) passed every run below, and all 14 planted bugs were caught.

| Run | Where | Seeds | Faults | Acknowledged within the budget | Slowest from sending to counting |
|---|---|---|---|---|---|
| `--full-size` | One machine, 16 cores | 7170 | 8 kills and 12 pauses, as epochs close | 100% of 127.9 million | 12.6 s |
| `--full-size --dir`, 4 minutes | 48 machines | 7300 | A power cut, a pause, a partition, a one-way partition and a lost disk, each to a proxy and a storage server together | 100% of 108.0 million | 11.8 s |
| The same with `--safety-only`, 4.5 minutes | 48 machines | 7301 | Two splits of the proxies, two from three; a power cut of two proxies; then of every node | Not promised | Not promised |
| `--duration 3m`, 31 times, and `7m` | Four cores each | 7101 to 7103, 7150, 7400 to 7411, and four from each of 7200, 7205, 7210 and 7215 | 374 rounds, of every kind | 100% of 43.1 million | 5.6 s, of 7 s allowed |
| 0.2.0's `chaos --dir`, on a 0.2.0 cluster | Four cores | 7160 | Each proxy and storage server is restarted as 0.3.0 | 100% of 2.8 million | 4.1 s, of 7 s allowed |

Shares are of the reports that were not sparse. Sixteen of the short runs had `--proxies 5 --storage 6`. Three had only some `--faults`: 7101
`split,kill`; 7102 `kill,isolate,mute,deafen,flap,split`; 7103 `empty-disk,old-disk,kill`.

On separate machines each node has its own: one core for a storage server, two for a gateway or proxy, and eight for the phones and the
checker. They are virtual, on a tunnelled network, and their power cuts lose unsynced writes. There the checker can't see storage's
traffic or the servers' files, so P5 and P6 rest on what storage serves.

| | Evidence |
|---|---|
| P1 | Each of 443 million acknowledged reports fits a stored object, including the 108 million of the run that cut all power. |
| P2 | The last column above. No answer about "now" was stale, under any fault. |
| P3 | 285,000 counts equal the scan, 33,000 of them at full size, and so do 13,600 heat maps, CSV files and CAMARA answers. No `coverage` was too high. |
| | With the proxies split on 48 machines, `coverage` was 0.766 in the first epoch, when 77.3% of reports got through, and then 0.594 for 59.4%. With the feeds on the smaller side, it was an estimate of 0.594 for 79%, and then the epochs were gaps. With two proxies down and nothing lost it was 0.992, since some reports came as JSON. |
| P4 | 234,000 closed answers were the same when asked again. Upgraded gateways gave the same answers as 0.2.0's to 935 closed questions. |
| P5 | Every frame that storage received on one machine was a release and nothing else, with k users in each region. Nothing about a phone is in 910 MB of frames, files, logs and metrics. |
| P6 | Each of 49,776 blocks was the only one of its partition and epoch, and followed its notice, through twelve losses of the whole ledger. |
| P7 | Each of 9.5 million sparse reports was refused after its epoch's end, and no tile under k was counted. |

## The runs of version 2

Each run had four cores of a shared machine, and 30,000 phones unless it says otherwise. In none was an acknowledged report lost, a count unlike the scan,
a closed answer changed, or P5 to P7 broken. Within the budget, every report was served, and 99.8% or more of the phones that were on were counted.
`coverage` and freshness each had failures, which became cover-3 and core-6.

| `chaos` | Commit | Slowest from sending to counting | Result |
|---|---|---|---|
| The six runs of `PromisesIT`, on eight cores | `ca57cda` | Within 15 s | Pass |
| `--seed 11 --duration 2m` | `b7d9975` | 3.7 s of 7 | Passes |
| `--seed 5 --phones 1000000 --epoch 10s --duration 30s --faults kill,pause --within-budget` | `b7d9975` | 13.8 s of 15 | Passes |
| `--seed 1 --once-each --scenario rush`, with `slow`, `slow-link` and the faults from `site` on | `b7d9975` | **9.5 s** of 7 | Fails P2: 9.5 s before a leader with slow links hands over, and 8.7 s in a rolling restart. One area's `coverage` was 0.04 too high, which `PromisesIT` no longer finds. |
| `--seed 4 --duration 60s --proxies 5 --holdback 0 --faults kill,empty-disk,isolate,mute,deafen,split` | `b7d9975` | **8.6 s** of 7 | Fails P2, for four epochs with the leader cut off and a storage server deaf. The cause is not known. |
| `--seed 21 --duration 70s --faults kill,split,empty-disk,old-disk,mute,isolate,flipped-bit,torn-write,full-disk` | `f7c8047` | | Passes, but it depends on timing. With every node down, a feed that came back late has made an area's `coverage` 0.69 for a true 0.98. |
| `--seed 22 --duration 2m` | `ca57cda` | 4.3 s of 7 | Fails P3. After every proxy returned with an old disk, `coverage` was up to 0.12 too low, for four epochs. |

All 26 planted bugs were caught. The two of P2 were caught by under a second, so a starved machine could pass for them.
`--full-size` and separate machines were not run.

## The runs of release 0.4.0

All are on `360a987`, side by side on one machine, with four cores and 30,000 phones each. Those of 70 s have `--faults kill,split,empty-disk,old-disk,mute,isolate,flipped-bit,torn-write,full-disk`.

| `chaos` | Slowest from sending to counting, of 7 s | Result |
|---|---|---|
| `--duration 70s`, seeds 21, 5101, 5104 and 5105 | 3.4 to 4.3 s | Pass |
| `--duration 2m`, seeds 5102 and 5103 | 3.9 and 4.4 s | Pass |
| `--seed 3 --once-each --faults overload` | 4.5 s | Passes |
| `--seed 22 --duration 2m` | 3.5 s | **Fails** availability in one epoch: [core-33](bug-core-33-an-epoch-counted-under-99-percent.md) |

Only seeds 3 and 5105 had a `coverage` under 1 to check. `--full-size`, on 16 cores, recovered from 15 rounds, but was ended after ten minutes, before it gave a result. The planted bugs were not run on this commit.

Later runs, on five cores each unless a row says otherwise:

| Run | Commit | Slowest from sending to counting | Result |
|---|---|---|---|
| `--full-size`, seed 698090955, on 20 cores | `4bb2b67` | 13.2 s of 15 | Passes: 120 million reports and 12,729 answers, with no gap |
| `PromisesIT`, five times in turn | `780ef58` | | Passes five times |
| `--seed 22 --duration 2m`; 70 s with seeds 21, 6101 to 6103 and 6105 | `c688d73` | 3.4 to 4.3 s of 7 | Pass |
| 70 s, seed 6104 | `c688d73` | 3.2 s | **Fails** on a wrong check: [test-12](bug-test-12-distinct-was-expected-of-an-open-window.md) |
| 70 s, seed 6106 | `c688d73` | 3.5 s | **Fails** P3 with 0.9939 for 1: [cover-1](bug-cover-1-a-returning-source-reads-whole.md) |
| 70 s, seeds 6107 to 6110 | `f472573` | 3.5 to 4.4 s | Pass |

21 of the 29 planted bugs were run on `72a54f1`, eight at a time on a full machine. 19 were caught by a finding that was not checked further. `P3-stay-unknown` was **missed**, probably because the checker
[times unknown coverage from a round's recovery](bug-test-13-the-checker-excused-too-much.md). The first finding of `P3-count-a-visitor-twice` was not about its bug: coverage was unknown for six epochs within the budget. Both are explained since, the second as [test-15](bug-test-15-the-first-fault-did-not-wait.md).

The last runs, on four to six cores each unless a row says otherwise. `5f7e36d` is the release's code.

| Run | Commit | Slowest from sending to counting | Result |
|---|---|---|---|
| 70 s, seeds 7102, 7103 and 7105 | `907058a` | 3.5 to 4.6 s of 7 | Pass |
| Seeds 7101 and 7106 | `907058a` | 6.7 and 6.4 s | **Fail**: the first fault struck as cold leaders handed over in turn, and tables were lost. See [core-6](bug-core-6-a-slow-leader-makes-counts-late.md) and [test-15](bug-test-15-the-first-fault-did-not-wait.md). |
| Seed 7104 | `907058a` | 3.7 s | **Fails** on a wrong check: [test-19](bug-test-19-a-phone-on-a-places-corner.md) |
| `--seed 22 --duration 2m`; 70 s with seeds 21 and 7201 to 7209 | `5f7e36d` | 3.3 to 4.5 s | Pass |
| `--once-each`, all 35 faults, in two runs with seeds 7301 and 7302 | `5f7e36d` | 5.8 and 4.0 s | Pass |
| `--full-size`, seed 1360845403, on 20 cores | `5f7e36d` | 13.1 s of 15 | Passes: 121 million reports and 13,153 answers, with no gap |
| The 29 planted bugs | `5f7e36d` | | 28 are caught. `P1-acknowledge-before-storing` fails its run, but [for another promise](bug-test-15-the-first-fault-did-not-wait.md). |
| A tester's upgrades under load, from `bf29581`, `3e19f53` and `4bb2b67`, and back | `5f7e36d` | | Pass |
| A tester's check of the clients' record: nine rounds and 460,000 reports | `5f7e36d` | 12.8 s of 15, within the budget | No promise is broken |
