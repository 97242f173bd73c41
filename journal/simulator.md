# A simulator with no state, and a benchmark that can't flatter

## The problem

The phones have three users. The load driver needs 4 million reports a second from a few cores, split
over processes and machines. The demo and the accuracy tables need the truth for any question,
including the future. The fault checker needs to know where a phone was without recording it.

## Positions are a function

Stepping each mover every ten seconds is the usual design. It was not built: its truth needs a
recording or a replay from the start, and a process can't begin at 17:14 without living the day.

Instead a phone's day is derived from a hash of the seed and its number: a home, a habit, a way of
travelling. A journey is written once as a list of legs, and `Trace` follows the legs until it reaches
the instant asked for. Roads are lattices, so a route is arithmetic and needs no search. The price is
that travellers can't affect each other: there are no jams. Crowds come from shared causes instead,
such as a timetable or a final whistle.

Each random choice is one SplitMix64 output read out of order. `Math.atan2` is replaced by a
polynomial, and the second city's curves are parabolas, so reports are the same on every machine.

## Tuning the city

Halvern, `rush`, 4 million phones, one thread of a shared AMD EPYC, best of three epochs:

| Step | Moving | Objects an epoch | ns a report |
|---|---|---|---|
| Commuters and errands only | 11.7% | 94,000 | 238 |
| A sharper peak, and 8% working drivers | 16.7% | 102,000 | 217 |
| 11% working drivers (timed under the profiler) | 18.3% | 104,000 | 306 |
| A driver's way back is the way out reversed | 18.3% | 104,000 | 229; 164 in the next run, of `stadium` |

The guess that an evening peak of commuters would put a fifth of the city on the move was wrong: short
trips end too soon. Drivers fixed that but cost the most, since finding a driver's place in a shift
means routing the whole trip first. The last row also turns bits into a fraction without a conversion,
so its gain is not all from the drivers. The aim was well under 200 ns, and that is missed by day; 40
million phones still need only about one core for their positions, so it was left.

The first map showed rail commuters' homes as squares around each station. They now thin out.

The stadium's district is kept quiet on purpose. Within 900 m it holds 6,886 phones at night and 8,948
at the evening peak, and 68,661 with the ground full.

## What the benchmark counts

- **Times run from when something was due.** Timing from the actual send would hide a mover that is
  held up by back-pressure, and a client that waits for one answer before it asks again.
- **Countable is observed, not inferred.** The design says that an acknowledged report is already
  countable, but a gateway learns of an epoch separately. So the benchmark asks each gateway until it
  answers from the epoch, and reports the acknowledgement's time as a figure of its own.
- **The storage victim is the busiest.** An epoch lives on only some of 40 servers, so a victim picked
  blindly might hold nothing that anyone asks for.
- **Short runs have little history.** A question about 20 minutes covers one to three by default. The
  last line says how much there was, and `--warmup 20m` gives the full cost.
- **Answers are sampled by reservoir and checked afterwards**, so checking takes no CPU from the run.

## What the first runs changed

| Seen | Cause | Change |
|---|---|---|
| The benchmark's own process used more than a core at 1,000 questions a second. | The JDK's HTTP client passes each request through several threads. | One Netty thread for each gateway. |
| Checking 400 answers took longer than the run. | For a prediction, the plain scan moves every object once for each of 90 epochs. | A fifth as many predictions are sampled. |
| One predicted `people.min` of 800 answers was one group short. | The index's sweep of a concave polygon missed that a region was wholly inside. Rectangles and circles had not shown it. | The sweep that replaced it agrees with the scan on the same objects. Ragged polygons stay in the mix. |
| True `visits` of a 250 m area were double the real entries. | GPS error carried still phones back and forth over the boundary. | Entries go by real positions. |
| The demo took 86 s on two shared cores. | It replayed five minutes that no question used, and worked out every phone in every epoch for the truth. | It starts at 17:00; the truth skips a phone until it could have arrived; only proxies use the optimising compiler. Together: 54 s. |

## Rough phones

Phones that never miss a report hid a fault: on ordinary mobile traffic release 0.3.0 counted 61% of a crowd, with `coverage` 1. Rough phones stay a function of the seed. A report is named by
its phone and the epoch in which its timer was due, and its jitter, delay, loss and quality are hashes of those. So a study can ask what a phone should be counted by in any epoch, with no
state. By that reckoning 59.5% of the phones that are on have a position with no carry, and 99.7% with 30 s.

A driver must send in the order of arrival.

| Option | Result |
|---|---|
| One fixed delay for each phone | Not built. It needs no queue, but no report would ever overtake another or slip into the next epoch by chance. |
| Sort each epoch's reports | Not built. The driver would stall for the sort at each epoch's start. |
| **A timing wheel of 5 ms steps** | It holds 8 bytes for each report on its way, and a position is worked out only on arrival. |

One thread of a busy AMD EPYC, 2 million phones, best of three epochs, in ns of CPU a report:

| | Clean | Rough, in order of arrival |
|---|---|---|
| Halvern | 262 | 450 |
| The country | 315 | 514 |

So 400,000 rough reports a second take a fifth of a core. The cities' clean reports did not change, and are still `bench`'s default, so its figures compare with earlier ones.

A late report's verdict names a later epoch than that of its time, so `bench` could no longer equate an epoch's verdicts with its stored total. It checks the total between two bounds, which meet
when the carry is 0. The lower one is weak for rough phones, so a gate on the share of phones counted was added.

The demo had 200,000 phones. Under the holdback that left the stadium's crowd 2 objects with a vector at 17:20, and 15 at 17:30. With 300,000 there are 5 and 24, and with 400,000, 13 and 33.
It has 300,000, since its time goes with their number.

## The country

The first trial at 100 million phones was 25 copies of Halvern, side by side. Every city was as large as every other, and nothing lay between them. But skew is what loads one partition, and
thin countryside is what fills the rest object. A plan of its own for each of 200 cities would cost a megabyte each in every driver. So they share four: the capital's, and one for each of three
sizes. Each city, motorway and village has its own projection. With one for all, speeds east would be out by 8% at the country's ends.

## The model

Habits stay; departures move by some minutes, errands
differ, and one commuter in ten stays at home.

At 4 million phones in Halvern, seed 1, in the first epoch:

| | `rush` | `stadium` | `night` |
|---|---|---|---|
| Reports that move at 0.5 m/s or more | 18.3% | 17.4% | 0.4% |
| Phones in Quay Station | 5,733 | 5,337 | 944 |
| Phones within 900 m of the stadium | 8,948 | 68,661 | 6,886 |

| | Halvern | Port Ansel |
|---|---|---|
| `--bbox` | `9.62,44.73,10.38,45.27` (the default) | `-58.80,-34.86,-58.16,-34.34` |
| Built-up area | 58 km across | 40 km across |
| Roads | A north-south grid: streets every 200 m, avenues with lights every 1,200 m, motorways every 4,800 m | Streets and diagonal boulevards, all winding, turned by 22 degrees |
| Rail | 8 lines from Quay Station | 5 lines from Ansel Central |
| Stadium | Halvern Stadium | Ansel Oval |

Homes and workplaces thin out from the core and from 45 seeded towns, and vary several-fold between
neighbouring blocks.

| People | Share | What they do |
|---|---|---|
| Commuters | 60% | Go to work and back by car (56%), on foot (22%), by rail (12%) or by bicycle (10%). Trains keep a five-minute timetable, so riders gather on platforms. |
| At home | 29% | Make short trips on foot or by car, more often by day. |
| Working drivers | 11% | Go to and fro for a ten-hour shift. |

| Error in a report | Size, as a standard deviation on each axis |
|---|---|
| Position, steady for each phone | 5 m |
| Position, fresh each time | 4 m; 30 m in one fix of 32 |
| Velocity | 0.1 m/s; 0.25 m/s in those fixes |

A clean report is taken up to 400 ms early. A rough phone is off in 8% of its two-hour spells. Network events come in bursts of one to three, and for 20 minutes at a time a phone is idle, in light use or busy.
Cells are split where many people live or work. Every such phone is on, and is heard in a run's first two minutes. Phones are named `sim-SEED-NUMBER`, and each mover process is one part of the source.

In the country:

| People | Share | Where they are |
|---|---|---|
| In 200 cities | 88% | The city of rank n has 1/n of the capital's people, which are 15% of all. Eight are 58 km across, 42 are 28 km and 150 are 16 km. All have Halvern's roads, railway and habits. |
| On motorways | 2% | To and fro for six hours a day, at 24 to 35 m/s. Each city is joined to the two nearest larger ones. |
| In the countryside | 10% | In 16,384 villages and the farms around them. They drive for up to two hours a day. |

The capital is Halvern, and the scenario happens there. `bench` gives its own cluster the country's 10,000 named places: Halvern's two
landmarks, the other cities' main stations, and squares of 120 to 360 m in each centre, more in the larger cities. Its
questions are about areas around random phones, so a city is asked about in proportion to its size.

The truth is over all phones, refused ones included. `present` and `different` go by reported
positions. `visits` goes by real ones, so that GPS error on a boundary makes no entries.

`new Truth(phones, epochs, true)` is for rough phones. It goes by where those that are on really are in each epoch's middle.

`RoughPhones` says whether a phone is on, and which report a cluster should count it by.

## A network's plans, and the truth

### Network events

`--network` sends a [mobile network's events](../docs/guides/network.md) in place of GPS reports. The cluster needs `--carry 1h`.
Events come in bursts, 5 to 20 s late, with no velocity. An idle phone can be silent for 54 minutes. Most fixes only name the network's cell.

| Plan | An event every | A cell's accuracy, from town to country | Fixes that are the phone's own |
|---|---|---|---|
| `usual` | 2 minutes | 190 to 3,100 m | 15% |
| `middling` | 2.5 minutes | 220 to 3,500 m | 10% |
| `sparse` | 3 minutes | 250 to 4,000 m | 5% |

Only in `usual` does the stadium have its own cells.

`simulate --cell-events FOLDER` needs no cluster. It writes `events.csv`, whose rows [name only a cell](../docs/guides/network.md), and `plan.csv`, with three sectors on each mast.

### The truth

Where a phone is depends only on the city, scenario, seed, its number and the time.
So the `city` module can give the true answer to any question, refused phones included:

```java
Simulation phones = new Simulation(City.HALVERN, Scenario.RUSH, seed, 4_000_000, startMillis);
Truth truth = new Truth(phones, parameters.epochs());  // add `true` for rough phones
truth.present(Area.circle(10.0, 45.0, 500), epoch);
truth.visitors(City.HALVERN.station(), firstEpoch, endEpoch);
```
