# est-74: flows missed short visits between reports, and their ranges did not say so

**Found by** [the acceptance table](flow-answers.md#the-acceptance-table), through running clusters.

**How it showed.** With one report a minute, the legs at flow places were 8 to 22% short, and their ranges held the truth 0 to 25% of the time. Median dwell times were off by 10 to 14%.

**Causes.** There were three.

1. Only reports prove a visit. One that outlasts its `min_stay` by t is seen with a chance of t over the reports' interval.
2. Every length was a whole number of minutes, so a median was one too. At a stop, 2 or 3 minutes is a step of 50%.
3. A stay was timed by the start of its last sweep's epoch, and a fix by its own time. Under epochs of a minute, every trip was 30 s too long.

## The fix

| | Code | Commit |
|---|---|---|
| The gateway multiplies each estimate at a place by a correction, and a leg between places by both ends' | `Correction`, `ReportInterval`, `Corrections` | 3836b876 |
| Each length is dithered by ±30 s before it is put in a bin | `LegRecord.toLeg` | b2f958dc |
| A stay goes by the epoch's middle | `ShardFlows` | ea8adbfc |

The correction is 2^(b/m). Here m is the place's stored median less its `min_stay`, and b is by how long a visit must outlast the `min_stay` to be seen: half an interval, and more if the interval is longer than the `min_stay`.
So a stadium's visits of two hours get none, and a stop's of 160 s get a third. With no stored median, m is taken for 180 s, and for 90 s in the range.
The range runs from 93% of the uncorrected one to the correction at 1.5 times the interval. If m is under one interval, over half were seen by as few reports as can be, and there is no `high`.

**Privacy does not change, and nothing new is stored.**

| What is used | Why it costs no ε |
|---|---|
| The place's median and `min_stay` | The median is released already, and the `min_stay` is public. A key gets no correction by the median of a place outside its scope, which it could work back from. |
| The interval | It is derived from what storage has: the epoch's length, the carry, and the manifests' share of old positions, which `blur` uses too. Like `blur`, it has the counts' protection. |
| The dither | It goes by a hash of that phone and leg. A leg is still in one bin, so no sensitivity changes, and both holders give the same. |

## Options

| For the missed visits | |
|---|---|
| No `high` where visits are short | The range holds, and the value stays a fifth short. |
| Count a visit from one report | A train stands in a stop's outline for 54 s, so nine in ten through passengers would count. |
| Weight the shortest visits up in the proxies | A phone's part would pass 1, and `count` would no longer be a floor. |
| Work out each crossing from the velocities before and after | It might be the most accurate. It changes the rule that named places share with 0.6.0, on the hot path. Not built. |
| One factor for all places | It would add a tenth to a stadium, whose count was right. |
| Store the interval in each block | It needs a draw, and ε has 0.017 to spare. |
| Take the carry for the interval | It is only a bound: three intervals in the study, and an hour for some feeds. |
| **Correct by the stored median, and the share of old positions** | |

The fit used four runs of Halvern with no holdback, seed 9001, at 17:00. The ratios are counted over true legs, in rows of 80 or more: their 10th, 50th and 90th percentiles.

| Epoch; interval | Phones | Old positions; derived interval | Legs to places | Corrected | Visits | Corrected |
|---|---|---|---|---|---|---|
| 10 s; 10 s | 120,000 | None; 10 s | 0.92, 0.95, 0.97 | 0.94, 0.96, 0.99 | 0.97, 1.01, 1.07 | 0.99, 1.03, 1.08 |
| 30 s; 30 s | 200,000 | 10%; 37 s | 0.88, 0.93, 0.97 | 0.94, 0.99, 1.04 | 0.87, 0.97, 1.06 | 0.94, 1.03, 1.16 |
| 60 s; 60 s | 300,000 | 20%; 75 s | 0.74, 0.86, 0.94 | 0.86, 0.98, 1.06 | 0.73, 0.88, 0.99 | 0.85, 1.01, 1.12 |
| 10 s; 60 s | 200,000 | 57%; 81 s | 0.74, 0.81, 0.93 | 0.88, 0.96, 1.05 | 0.72, 0.81, 0.97 | 0.86, 0.97, 1.10 |

The derived interval includes lost reports and poor fixes, which are one in seven.

## Scored

Each column is one run of `./study FlowStudy`, with the usual holdback, a seed that no fit used, and one report a minute. Errors are a median and a 90th percentile.

| At 17:00, by group | To reach | Port Ansel, 4 million, uncorrected | Corrected | Halvern, 1 million, 10 s epochs | Halvern, 3 million |
|---|---|---|---|---|---|
| Argument | | `port-ansel/4000000/9102/gps/60/17/1` | The same rows | `halvern/1000000/9103/gps-60/10/17/1` | `halvern/3000000/9104/gps/60/17/1` |
| Ranges hold: to places; between; visits | 90% | 19; 1; 11% | 97; 96; 100% | 98; 96; 100% | 98; 99; 100% |
| Estimates over truth, likewise | | 87; 78; 90% | 102; 108; 103% | 108; 116; 109% | 103; 112; 105% |
| To places, 1,000+ | 3/5% | 19/27% | **3.4/7.9%** | **4.2/8.2%** | **3.7/8.0%** |
| Between places, 1,000+ | 3/5% | 23/28% | **9.0/15.1%** | None | **10.5/15.5%** |
| Visits, 1,000+ | 3/5% | 18/24% | **3.7/9.0%** | **8.9/13.7%** | **5.7/20.5%** |
| Median dwell, 300+; 1,000+ | 8/50%; 7/11% | | None; 5.4/**11.3%** | **9.7**/17.1%; 5.2/**11.2%** | None; 4.7/**12.6%** |
| Median travel time, 300+ | 5/12% | | **5.5/14.3%** | **5.4/15.6%** | 4.4/12.0% |

Only the last ran after the third cause was fixed, which changes nothing at 10 s epochs. **The ranges meet their target, and the errors at places still miss theirs.**

## What is left

- **A leg can go to the wrong place.** If a trip's last stop is missed, its leg goes to the stop before. One pair had 1.6 times its true legs. Such rows are outside their ranges. [That is now rarer](bug-est-82-a-missed-stop-moves-a-leg.md).
- **The value is often too high** where the median is itself noisy, as in the run at 1 million. A linear form, 1 + ln 2 × b/m, was tried on the same rows. There its median ratios for visits, legs to places and legs between them were 1.07, 1.01 and 0.99, against 1.12, 1.04 and 1.08. In the fit's runs it was up to 3 points shorter.
  It was found after scoring, and has had no fresh seed. It would need a new estimator.
- The interval is one number for the service area, by the square with the most old positions. Where feeds differ, the faster's places are corrected too much. Their ranges still reach down to no correction.
- Only a `min_stay` of a minute was scored through a cluster, and only hourly tables. `CorrectionTest` has other stays and intervals.

**Cost.** Ranges at places are wide: a median 47 to 78% of the truth in Port Ansel. A day's question that names a place also reads that place's block of each hour, and `place:*` all 384.
A median within a few seconds of a bin's edge may fall on either side.

The dither goes by the cluster's phone key, so the checker's medians differ from run to run. They can be off by 32 s and 5.83% at most, for any key, and it allows 60 s and 7%.

## Wrong guesses

- That the dither would mend travel times too. It did with no holdback (2.9/8.5%), but at 4 million they were as before. Their signed error then showed the third cause.
- That the correction could ignore an interval longer than the `min_stay`. `CorrectionTest` had a truth of 1.24 for an estimate of 1.11.
- That an area's own share of old positions would do. In a thin square the holdback makes it 100%.
