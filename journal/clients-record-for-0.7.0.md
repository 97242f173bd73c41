# The clients' record, for release 0.7.0

A model that wrote none of the servers listed what the brief and the manual promise. It recorded what clients sent and got while nodes failed, and held that record against each promise.
`checker/record` has the scripts, and its README explains the labels.

## The problem

The earlier record had 31,500 phones, and a standby [rests](resting-standby.md) only from 100,000 reports a proxy. So no independent check had seen a resting standby take over, nor the [new shedding](shedding-a-leap.md), nor any feature of this release.

| Option | |
|---|---|
| Ten times the phones in the same model | It keeps a row a report, and passes over all rows for each epoch. A run of 45 minutes would have 65 million. Reckoned, and not built. |
| Ballast that is sent and not judged | A resting standby's pending reports matter only for phones that are carried, so steady phones can't show a wrong takeover. Not built. |
| **A crowd with tables by cycle and phone** | It takes three bytes a report. A tenth of it moves to the next tile in each epoch, all together, and skips up to two reports in five. A stale report is then in the wrong tile, and a lost one is missing from the exact total. |

## The promises

| Promise | Checked by | Not checked here |
|---|---|---|
| P1: an acknowledged report survives, and is carried | C1, C2, T1, with empty and old disks | Power cuts, corrupt and full disks, wrong clocks |
| P2: in counts within 15 s | C6, C7 | The crowd's own reports are not timed, only those that share their epochs |
| P3: exact counts and true bounds, with nobody twice | C8 to C11, C13, C15, F4, T1 | Shapes other than boxes; the arithmetic of predictions |
| P3: `complete` and `coverage` | C18 to C21, in overloads, dead and lagging feeds, deploys, and returns that lack a town | Kafka, named parts, long carries, and the 0.05 of uneven areas |
| P4: a closed answer never changes | C16, U2, at two gateways | Other releases, restores, compaction |
| P5, P7: k phones and the minimum area; thin tiles are refused | V2, V7, N1, from `dump` | Storage's traffic, the servers' files, the holdback's secrecy |
| P6: one cloak of an epoch | Only as far as C9 and C16 see | A second cloak that is never served |
| P8: opt-outs and excluded ground | X1, X2, by CSV, library and JSON, with the list fetched from the proxies | Changing or broken lists; flows on excluded ground |
| P9: flows and dwell times are right, and released once | D1, D2, C16: exactly in a replay, and within bounds on the wall clock | Differential privacy, rations, shedding |
| Available, and well again by itself | C22, C23, C25, F1, F8 | |
| A number is one phone in every spelling, and another kind of id is `invalid` | I1, C9, X1 | IMSI, IMEI and UUID clusters |
| A cell's id stands for a position | N1, N2, C10 | Sectors, and a plan that changes |
| People are phones times the scale of their time | U1, U2 | Scales by zone |
| One alert and one all-clear, signed, in order, through restarts | W1 to W3, B2 | Alertmanager's format; alerts on forecasts |
| Weeks and months, with visitors, arrivals and `complete_share` | R1, R2 | A clock change; windows of over a day |
| GET, `/v1/metrics`, batches and `"estimate": false` agree with the plain question | G1 to G3, B1 | GeoJSON, CAMARA, the map |
| 100,000 places in one batch | L1, L2 | Adding them to a running cluster, and watching them all |
| A key keeps to its scope | S1, S2 | Limits of rate and cost; the audit |
| A range holds the truth nine times in ten | Only E1: the value lies in its range | The rest, and forecasts' accuracy |

## Before the last fixes

These ran at `0030ddc3`, and the last two at `c6255d2e`. **Two clusters shared four cores** in all but the first, on an AMD EPYC.

| Run | Seed | Reports, millions | Faults | Result |
|---|---|---|---|---|
| Five proxies in three sites: an owner, and a site | 1 | 6.1 | 3 | Held |
| Three proxies with flows, for 47 minutes. In 76 faults, resting shards woke: 3,777 in all. | 7701 | 65.5 | 96 | **Shed at its start, and one epoch took 16.4 s.** The rest held. 72,000 trips read 71,984 to 72,018, and all 17 crowds had one alert and one all-clear. |
| Three sites: also a standby that is paused or killed in its takeover, and a proxy that has just returned | 7705 | 16.6 | 10 | **Shed at its start.** The rest held. With both holders killed, an epoch had 87% of the phones, and said `false`. |
| Leaps of 1.5 million phones, each with a kill, a stall or a pause | 7702 | 23.6 | 3 | The whole area's `coverage` was right to 0.002. A crowd that came back within two minutes read `lapsed`, which is cover-71. |
| Leaps with stalls and thin links; starved and paused proxies | 7704 | 28.9 | 4 | Held. No epoch was shed that began over 20 s after its fault. The slowest report took 27.7 s, with every proxy stalled. |
| Ids, cells, people, layers and webhooks: with opt-outs, and with 100,000 places | 1, 7703 | 11.4 | 9 | Held |
| A replay across a month's end | 1 | 4.1 | 24 | Held. Each hour's trips and visits were exact. |
| Feeds that stop, lag or are replaced, beside a proxy's fault | 7706, 7707 | 8.4 | 6 | Held |

`plant.py` put 19 errors into two of these records, and the checker caught each.

### What was found

- **A new cluster with flows on was unhealthy until its first feed.** It called an hour overdue that had ended before the cluster existed. That is fixed.
- **A cold start on busy cores can shed an epoch that would have fitted.** In two starts of eight, the first full epoch was shed to 53% and 67%.
  It was then countable in under 3 s, and the next epoch was taken whole. The answers said `false`. Both followed a first epoch that took over 4 s, but so did two starts that shed nothing. The cause is not traced; it is [core-16](bug-core-16-four-failures-not-shown-again.md)'s kind.
- **The epoch of 16.4 s** lost its leader while the other cluster was being created on the same cores. That is [core-6](bug-core-6-a-slow-leader-makes-counts-late.md). In the other 95 faults, no report took over 13.0 s.

## Against the fixes of awaited towns and stalls

These ran at `241957eb`, each on two cores.

| Run | Seed | Result |
|---|---|---|
| 800,000 phones, near the limit, and leaps of as many: with stalls, thin links and a pause | 7709 | Held. No epoch that began over 10 s after its fault was shed. |
| A feed is killed, and 30% of an arena of 2,000 switch off. The rest leave 50 s later. | 7708 | **The empty arena read `false` for 70 s,** until it filled again. The whole area then went between `null` and `true` three times. |
| All proxies and a feed are killed, and the feed returns without 15% of a town of 38,000 | 7710 | **`null`, where rule 6 has `false`.** The run ended 70 s later, before that wait did. |

The last two are [cover-94](bug-cover-94-what-awaited-towns-miss.md). No short count read `true`.

## On the release

`checker/record/release.py out --seed 90417` ran once on `9e865c76`, in ten minutes on 11 cores. Each run had two or three to itself. **It exited with 1.** It caught all 20 planted errors.

| Run | Reports, millions | Faults | Result |
|---|---|---|---|
| `takeovers` | 14.9 | 10 | Held. Resting shards woke in eight, and the slowest report took 12.6 s. |
| `replay` | 4.1 | 11 | Held |
| `features` | 5.7 | 6 | **Shed at its start, and one epoch took 15.5 s with no fault.** The rest held. |
| `feeds` | 5.1 | 3 | **Shed at its start.** A town that lacked 15% read `false`, and 0.85. C19 failed too; see below. |
| `shedding` | 20.3 | 3 | V7 failed for one report; see below. The rest held. |

No acknowledged report was lost or doubled, no closed answer changed, and no short count read `true`.

**The cold start needs no second cluster.** In all, four of 17 starts with 200,000 phones or more shed a third to a half of their first full epoch. That breaks *available* for that epoch, and answers were `false` for three more.
The log says "this proxy held 84747 reports, and its memory and settings allow 644349". So neither the pace nor the links set the share, and our guess of the floor of 100,000 reports was wrong.
By reading, that leaves `NewPhones`, which times early scans in cold code, and which the log does not name. That was not confirmed.

**With 100,000 places, a slot's last epoch is slow.** Other epochs were countable about 1.5 s after their end. This one took 5.5 s, as an exclusion began and an operator's command started, with three proxies on three cores.
Two runs with no fault then took 3.5 s, and 4.5 s with an exclusion. An earlier run had taken 3.5 s. Each was its cluster's first slot, so warm proxies may be quicker; later slots were not measured.

The checker still has two mistakes, which showed after the code was frozen:

- V7 allows no margin at a tile's edge. It moved a driver along its velocity to 2 cm inside a full tile, and the proxies called it `sparse` in the thin one beside it.
- C19 demands a number of any area of 8,000 phones, also across the edge of a loss, where none is promised. It also asks for one from a town that a killed feed had lacked for over a minute. The manual allows `null` if the missing may be long switched off; the cause of this one was not traced.

## Where the checker was wrong

| It said | But |
|---|---|
| `coverage` is missing after both holders died, or just after a surge | [The manual](../docs/reference/coverage.md#when-phones-are-unknown) promises no number there. The first is new in this release. |
| `complete` is `null` for no reason: after a surge's phones went at once, or after a deploy that lacked 5% beside a kill | P3 allows both. The second was excused only if it came alone. |
| An alert is missing | It took a withheld tile's `max` for a crowd. |
| A step of `1d` ignores midnight | Such steps start at `from`. Only weeks and months start at their calendar's marks. |
| An arena's `coverage` is too high, and a town's count too short for `true` | It bounded their phones by `count`, in boxes that cut regions. It now goes by their tiles. |
| A tile's `max` is wrong | It counted the tiles that a box only touches. |
