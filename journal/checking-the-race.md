# Checking the race from outside

## The problem

[Racing](racing.md) lets several attempts and sealers work on one epoch. A tester, a model that wrote none of that code, looked for what this could lose or leak.
It held the clients' record against [the promises](../docs/promises.md), read the sealing code, and tried its guesses in virtual time.

## The clients' record

`checker/record/record.py` ran on two to six cores of a machine whose load average was mostly 60 to 90, on 32 cores. Each run was made once, with 15,000 phones unless it says otherwise.
The first two are of commit 8551c79e, and the rest of 7259a0fb. Times are the slowest from sending to counting, in seconds.

| Seed | Proxies | Faults | Within the budget | Broken |
|---|---|---|---|---|
| 4101 | 3 | The leader killed 16 s after the first report, then paused, stuttering and mute; a follower stuttering and killed; all stuttering | 14.0 | Nothing |
| 4102 | 5, in sites | The leader's site killed and stuttering; the leader stuttering and cut off; a follower paused; all killed; all stuttering | 14.2 | Nothing, but see below |
| 4103 | 3 | The leader killed 6 s after the first report; 20,000 more phones, with the leader killed, and with a stuttering follower | 12.1 | `coverage` |
| 4104 | 5, in sites | The command below | 15.1 | 110 reports were late |
| 4105 | 3 | 31,000 phones. One proxy shares a core with 15 busy loops; then all three share one with 5. | 12.6 | Nothing |
| 4106 | 3 | 20,000 more phones, alone and with the leader killed | | `coverage` |
| 4107 | 3 | The leader shares a core with 15 busy loops; then a follower | 16.2; 11.5 | 2,134 reports were late |

No run had a wrong count, a lost acknowledged report, or a changed answer among 20,000 closed ones.

- **`coverage`** around shedding is [cover-28](bug-cover-28-coverage-around-a-towns-surge.md).
- **Lateness** came only with a starved leader, and is [core-47](bug-core-47-a-starved-leader-commits-late.md). In run 4104, thirteen nodes shared three busy cores, so its 0.1 s may be the machine's.
- **The checker blamed the wrong fault** in run 4102. It charged 8,791 refused reports to the stuttering site. All were still open when every proxy was killed, a second after the cluster was well.
  Put `wait+15` before a fault beyond the budget. The same stutter lost nothing in run 4104.

This takes about five minutes:

```sh
checker/record/record.py --seed 4104 --proxies 5 --sites --distance 6 --scale 0.5 --warm 1 \
  'kill:leader@now+2/20' 'stutter:leader:400@1.0+15' 'stutter:follower:400@1.0+15' 'stutter:leadersite:300@1.0+15' \
  'pause:leader&kill:storage@1.1+6' 'kill:follower@1.06+3' 'isolate:leadersite@1.1+6' random 'wait+15' 'stutter:proxies:150@1.0+22'
```

## The code

Reading gave two holes, which no real run had shown. Both are fixed, and [the other file](racing.md#what-did-not-work) has how.

| Hole | Shown in virtual time by | Before | After |
|---|---|---|---|
| An epoch was decided although no standby had got its parcels. | One proxy fails in one of seven ways, at a random step, with feeds up to 190 ms away. | 4 of 600 seeds lost tables, and up to 33 of 2,000 phones | 0 of 900 |
| A slow proxy took on scans without bound, and each kept its rows. | A follower scans 100 times slower, for 120 epochs. | It owed 2,825 s of scans, and rising | 57 s at most, in eight samples |

The first needs parcels that only one holder has, and a death within one round trip. `FaultSimulationTest` has 60 phones on quick links, and had not met it.

These were looked for, and not found:

| Guess | Why it holds |
|---|---|
| Two sealers let two cloaks out. | A stand-in only offers, the leader checks the parent's digest, and only what the ledger took is published. |
| A losing attempt changes a table or a verdict. | Only the scan with the decided name is kept. |
| Hedges chain. | A race hedges only for a proxy that it has not yet hedged for, and does not watch its hedges. |

`FaultSimulationTest`'s run of any faults was also given slow links and work, short pauses, held and forced elections, and restarts at a step. In 1,500 new seeds, storage never got a second cloak, and every verdict was true.
One seed still refused reports 15 s after healing. Its leader's work had been slowed up to 3,000 times, and the simulator does not speed up work that has begun. That is the likely cause, and was not proved.
With thin links too, 19 seeds were slow to recover. Each had such a link, whose queue the simulator likewise keeps after healing.

## Not checked

- A real cluster of over 200,000 phones, where the cloak is shared out, or one that sheds for want of cores.
- What proxies send to storage on a real cluster. `chaos` sees that.
- A stand-in while the ledger is lost, beyond reading. The ledger's CBOR entries and the manifests' catalog were only used, through restarts of one proxy and of all.

## Repeated on `1e79a74b`

On idle cores, with seed 4104, the same kinds of fault broke no promise: 334,930 reports and 7,955 answers, and 13.3 s at worst from sending to counting. That run had no leader on a sixteenth of a core, so core-47 stays open.
`chaos --full-size` passed too, with seed 1361253337. It gave nothing to check for a short count.
