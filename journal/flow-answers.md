# Answering questions about flows, and the acceptance table

[flows.md](flows.md) ends with tables in storage. This is the way from there to a partner: `gateway.flows`, `read.FlowReader`, the page and the demo.

## When an answer is closed

A period's blocks come with whichever epoch follows its closing, and the manifest's `FlowProgress` names the period. So the summaries alone say where each block is, and no new call was needed.

| A period with no block is a gap | |
|---|---|
| Once the progress has passed it | Not enough: after flows are turned off, or a long outage, it stands still. |
| An hour after its close, as the closer gives up | Wrong: an attempt that began in time may be carried after any outage, and would change a closed answer. |
| **Once the progress has passed it, or 3 hours after its end. A later block is passed over.** | Each gateway decides the same from the same manifests. |

Names are looked up among the window's own zones and flow places, so a later zone or place can't make an old question ambiguous.
A key with a finest step sees a step only once all its hours are decided. Otherwise it could ask twice and subtract.

## What a star means

A trip is counted under its zones, and again under its places. If `*` gave both, a column's sum would count it twice, so `*` is the level's zones and `place:*` the places.
Only named pairs have blank rows: a city's matrix has 2 million pairs, and 13,000 numbers. The level is not guessed from the ids, since one id may be at all three. The refusal says which level has it.

## `complete`

| Option | |
|---|---|
| The whole service area's | One village's feed would mark a country. It is not even safe: a small area can be short while the whole is not. |
| Each end against each epoch | A month of 256 zones is 66 million measures, if every epoch lists patches. |
| **Each end against the worst epoch of each five minutes, for each set of troubled patches** | `FlowSlot` keeps those, and nothing for a healthy slot. |

It goes from 4 h 15 min before the period to 20 minutes after it. So one lost epoch marks five or six hours, and flows expire that much before counts do.
A fault on the way between two sound ends does not show. It can lose a visit there, but no stay.

## `blur`

The design had no times with any `blur`, which counts have from 1% of old or coarse positions. The first build took 10%, and a GPS feed that reports once a minute then got no time at all: an eighth of its fixes are lost, and so old.
It now goes by the mean accuracy, from 100 m, in one epoch of each hour. A network's ranges held 58% and 82% of the trips in the run below, so they are now a fifth wider, and a place's has no `high`.

## The acceptance table

`./study FlowStudy CITY/PHONES/SEED/FEED/EPOCH/FIRST_HOUR/HOURS` sends rough phones to a real cluster, and holds the gateway's answers against the simulator's truth. Zones are the default squares of 1,600 m, and every stop is a flow place.
Each column is one run. Errors are a median and a 90th percentile.

**The table is for a whole day of 4 million phones at 10 s, and that was not run.** It is 35 billion reports, and three cores replay 1.2 million a second. So 4 million phones ran for one hour at a report a minute, and whole days had 400,000.

| | To reach | Halvern, 4 million, 17:00 | Port Ansel, 4 million, 17:00 | Halvern, 400,000, a day | Port Ansel, 400,000, a day | Halvern, 400,000, 17:00, at 10 s |
|---|---|---|---|---|---|---|
| Seed | | 8106 | 8107 | 8102 | 8103 | 8105 |
| Released by group/zone/region | 64/64/96% | 72/-/99% | 85/-/100% | 15/20/89% | 28/33/95% | 22/-/92% |
| Estimates over truth, by region | 97% found, 1% false | 99.4% | 99.5% | 98.4% | 98.5% | 99.2% |
| Groups' pairs of 150+ | 7/17% | 5.6/15.0% | 6.2/16.1% | 6.5/15.5% | 6.6/15.0% | 5.3/15.3% |
| 300+ | 4/9% | 2.9/7.5% | 2.8/7.7% | **4.5/10.3%** | 3.5/**9.3%** | 3.3/**11.5%** |
| 1,000+ | 3/5% | 1.1/3.4% | 0.8/2.3% | 2 pairs | 1.2/3.2% | None |
| Zones' pairs of 150+; 300+ | 7/17%; 4/9% | | | 6.1/16.6%; 3.6/8.2% | 5.9/16.0%; 3.6/**9.7%** | |
| Median travel time, groups of 300+ | 5/12% | 5.0/**12.2%** | **5.5/13.6%** | **5.9/16.3%** | **6.5/17.9%** | 3.7/**12.3%** |
| Median dwell, 300+; 1,000+ | 8/50%; 7/11% | None; **13.7/20.5%** | None; **10.0/19.6%** | | | **8.5**/16.5%; 6.0/**12.0%** |
| Ranges of trips hold | 90% | 96 to 98% | 98 to 100% | 95 to 97% | 95 to 97% | 95 to 98% |
| Stored, one copy | 250 kB a day | 11.6 kB an hour | 8.7 kB an hour | 24 kB | 27 kB | 2 kB |

The targets are for 4 million. At 400,000 a band's pairs lie near its lower end, and the study itself had 5.6/14.6% for travel times there.
A network's events (Halvern, 400,000, two hours, seed 8104) gave 106% of the trips. Groups' pairs of 300+ were off by 4.0/12.2%, and regions' by 5.4/20.8%. Stops of 150 m got 32% of their visits.
With the wider ranges, Port Ansel's (seed 8108) gave 105 to 107%, and 99 to 100% of its ranges held.

- **Travel times miss by a little** at a report a minute, which is 8% of a usual trip. The one run at 10 s is better, but has only 26 pairs.
- **Places missed at a report a minute.** A visit of a minute needs two reports. Legs at places were 8 to 22% short at 4 million, and their ranges held 0 to 25%. At 10 s they held 90 to 92%. [est-74](bug-est-74-short-visits-between-reports.md) has the correction, and these rows and the times as they are now.
- The study's 400,000 released 19/22/90%, on tiles that are a tenth larger than the squares.
- Not run: a week's pairs, which the tool does with 168 hours; and single trips found and false, which no answer shows. [flows.md](flows.md) has those for `StayRule`.

## Speed

A scratch copy of `HistoryWriter` gave a real cluster 32 days of 10-second epochs, with made-up tables of a city's size: 12,500 pairs a day, and 720 rows an hour. All eight nodes shared three cores of a Xeon. Each question was asked four times by `curl`, in this order, from the gateway's start.

| Question | Rows | First | Later |
|---|---|---|---|
| A day's zones, the gateway's first question | 12,543 | 0.57 s | 0.17 to 0.19 s |
| Another day's | 12,631 | 0.34 s | 0.13 to 0.20 s |
| A day's groups by the hour | 14,347 | 0.27 s | 0.16 to 0.19 s |
| A month's zones | 13,958 | 1.84 s | 0.46 to 0.58 s |
| A month's groups | 5,225 | 1.24 s | 0.83 to 0.84 s |
| One pair's month by the hour | 720 | 0.15 s | 0.11 s |
| A week's zones by the day, 30 MB | 88,035 | 1.81 s | 1.5 to 1.8 s |

That meets the second for a day, and is far from the hardware: writing 4 MB of JSON and decoding 12,500 rows need about 20 ms. It was not profiled, as it is on no critical path.
A month's first answer also reads 260,000 summaries. Blocks are cached as stored, and decoded for each question.

## The demo

An hour closes 21 minutes late, and the demo's match is still on. So it shows the earlier match, whose samples of four epochs in five minutes now run from 16:55 to 19:30. That is 84 epochs more, on top of 371.
Stays outlast the gaps: 4,158 trips showed of about 4,500 fans. The answer rightly says that it is not complete. Replaying only the fans without gaps would have taught the forecast an empty city.

## Restarts, rotation, restores and the clocks

Each was tried once on real processes, with no holdback, so that every number is known.

| | How | What happened |
|---|---|---|
| Rolling restart | The wall clock, in Kathmandu's zone. 1,200 phones rode through a station. Every proxy and storage server was restarted during the trips, and every proxy again as the hour closed. | 1,200 trips, legs to the station and visits |
| Summer and winter time | The feed clock, in Berlin's zone, with a crowd of another size in each hour | 23 and 25 hourly rows, each right and complete. The day's table was their sum. |
| `cert rotate` at 22:40 | The same, in UTC | The closed hour kept its bytes. The next two hours and the whole day's table of zones were gaps. Numbers were right from midnight, and complete from 03:00. |
| Backup at 07:30, an hour more, every disk lost, restore | The same cluster | The backup's closed hours kept their numbers. The rest of the day and its table were gaps, and the next day was right and complete. |

No answer was wrong. A new cluster with no feed was unwell, since the hour before it existed was "overdue". An hour now is so only if it has blocks to lose, or two attempts have failed (`FlowClosingTest`).

## Wrong guesses

- That a period's own epochs say whether it is complete. An independent reader left a hole from 16:15 to 16:55. The hour from 17:00 said `true`, with a median 25% too long.
- That the product missed 29% of the visits at 10 s. The truth was wrong, as the study's was: it looked every 10 s, and so took a train's 54 s at a stop for a minute in four cases of ten. With each crossing found to the second, estimates are 104.5% of the truth.
  The two whole days ran before that, so their places are left out above.
- That all of a period's blocks have one k. One that is too large has a higher, and its blanks were then counted twice.
