# A city with months of history

`bench` started with empty storage. A young cluster has no earlier days to forecast from, and nothing to scrub, so it hid what service costs.

## Making the history

Simulating and cloaking one epoch of 4 million phones takes about a CPU-second, so 90 days would take nine CPU-days.

| Option | Why not, or why |
|---|---|
| One hour under every date | Every day is the same, so a forecast's search and fit have no work, and a cache could pass for a fix. |
| Publishing with a proxy's calls, as `bench-history` does | Nine minutes a week on a whole machine, and three copies on disk. |
| **Three true epochs in each half-hour, played back and forth, and scaled by tile and day** | Weights change from epoch to epoch as true ones do, which is what decides a segment's size and a count's time. |

`HistoryWriter` writes storage's files with storage's code, and links the copies. Ninety days of 4 million phones and 300 places take 14 GB and 53 CPU-minutes.
The guess was 18. Seven tenths of it is `LiveHistory.add`, which merges every object of every epoch. Writing series directly would be quicker, and a second writer of the format.

## What it showed: forecasts of new areas

A ninth of the benchmark's questions are about the future of an area that nobody has drawn before. With 84 days stored, each reads 420 hours and fits a model: about 0.2 s, or 20 cores at 1,000 counts a second.

| Option | Why not, or why |
|---|---|
| Make learning quicker | 5,040 epochs and a 25 ms fit can't fall to the half millisecond that is there for it. |
| Give every drawn area only a few days | All gateways would still agree, but every user would lose accuracy for the sake of a load that few have. |
| Refuse, by the key's cost | That is what a key with a limit got. But the exact counts in the same answer are cheap, and a rough forecast is better than none. |
| **Learn within a budget, and give the rest a quick forecast that says so** | Nothing changes for a key that draws under one area a second. |

A quick forecast reads the same 150 or so epochs for every area: today's last hours, and three earlier days around this time. `SampledEpochs` renumbers them and puts them into the index that holds an hour, so one pass in memory counts them all.
It costs two gateways their agreement, while one has learned an area and the other has not. `earlier_days` shows which is which.

| Error over that of "the same as now", 15 / 60 minutes ahead | Learned | Three days, nothing fitted | Release 0.4.0 |
|---|---|---|---|
| Arenas | 0.64 / 0.51 | 0.83 / 0.71 | 0.91 / 0.82 |
| Dodger Stadium | 0.79 / 0.61 | 0.99 / 0.84 | 1.06 / 0.92 |
| Gym | 0.80 / 0.69 | 1.01 / 0.90 | 1.04 / 0.92 |
| Hangzhou | 0.53 / 0.34 | 0.69 / 0.47 | 0.74 / 0.49 |
| Münster | 0.62 / 0.40 | 0.76 / 0.51 | 0.90 / 0.68 |

Learning in the background first rested twenty times as long as it worked. But storage servers share that work, so its length says little of its cost. It now rests for a fixed time.

The first version fell over all the same, on four cores with eight storage servers. Reports were acknowledged after 16 to 35 s, and storage took 2.2 cores for as long as the load went on. There were three causes:

| Cause | Share of storage's CPU | Fix |
|---|---|---|
| Asked for twelve blocks of an hour, a server rebuilt and encoded all 360 | 37% | It skips the others. |
| A slow read is also put to servers that hold nothing of that hour. Each decoded the hour's manifests, on its loop, to say so, and became slow too. | 18%, and most of the collector's 21% | It answers from the list of the hour's partitions. |
| The first 300 areas were all admitted within two seconds | | At most 40 wait. |

With all three, storage took 0.2 cores in the same minute of the same run.

## Idle servers

| What woke them | Now | Price |
|---|---|---|
| The clock that leaves out stalls, 20 times a second | On storage it runs only while a timeout is pending. | None |
| A ping half-way through each long poll | A method says how long it may be held, and the ping waits for that. | A silent link with only a long poll on it is dialled again after 1.75 s, not 1. |
| The scrubber, ten files a second | A pass of thousands of files takes up to nine hours. | A bit that the disk flips is found later: within seven hours for 90 days on 40 servers, not an hour and a half. |
| A listing, and a `stat` of every file, each 30 s | 20 files a second | A stray write is found within four minutes at that size. A deletion still shows at once, by the folder's own time. |
| Each voter's call to each server, every 2 s | Every 3 s | A link is named after 4 s of failures, not 5, so it takes no longer in all. |

Together these took six nearly idle servers with eight days of history from 0.135 cores to 0.067, in one run of each, side by side. Three idle proxies stayed at 0.19.
Their time goes to Raft's heartbeats and their own, and slowing those would slow the detection of a dead proxy.

## Where the rest goes

A profile of 4 million rough phones, with 300 places, no history and 100 counts a second, in the third minute, on four busy cores:

| Cores | |
|---|---|
| Five proxies, 0.86 | Scans, tallies and the cloak 0.43; the loops 0.29; Raft 0.11 |
| 40 storage servers, 0.19 | The loops 0.11, mostly in waking and sending; compiling 0.04; workers 0.02; watching for `bench`'s own end 0.01 |

So proxies and storage alone take the one core that 4 million phones a core would allow, with no question asked. No step of a proxy's loop but sending and reading CBOR takes over 1% of that proxy.
Storage's own upkeep is no longer the cost: four servers with 86 evenings of history, and no gateway or proxy, took 1.3 ms a second each.

A heartbeat now uses the tick's mean round trips, and the ledger's tick keeps its members and its election timeout until they change. Those were about 3% of the proxies' samples; the gain was not measured.
The rest is the heartbeats, probes and long polls themselves. Their times bound how soon a dead node is noticed, so they stay.

## The gateway

Its profile is flat. Of its time, counting in the indexes is about a fifth, predictions a tenth, reading and writing JSON a tenth, and sending 7%.

| Change | Its share of the profile before |
|---|---|
| A series is read once for `count` and the bounds | 5%, for both readings |
| An area's coverage is worked out once for all predicted epochs | 3%, and 8% of a board, while a window has incomplete epochs |
| Whether a tile mixes is kept with its cover | 1% |
| An hour with a gap is prepared once for all places | 5% of a board |
| A small area's objects are not counted first, to see whether threads should share them | 2% of a board |
| A full cache takes only questions that come again soon | Each young collection promoted 3 MB. The gain was not measured alone. |

**What failed.** A board's stored epochs are added up on the loop, so moving them to the workers should have shortened it. With 300 places on four busy cores, the median went from 143, 110 and 75 ms to 177, 139 and 138, in turn.
The hand-overs cost more than they shared.

## At full size

One run of each on a quiet machine, with 40 storage servers, 300 places, 1,000 counts a second and the kill. They are not like for like: the first was short and cold, and had half of the machine.

| | Before (`d9bd116`) | After (`060c6a6`) |
|---|---|---|
| History; warm-up, measured | 14 days; 30 s, 20 s | 90 days; 150 s, 40 s |
| Cores: proxies, storage, gateway | 1.21, 6.54, 2.86 | 0.86, 0.43, 1.01 |
| Count p99 | 25 s, with 23% never asked | 12.5 ms |

Four million phones a core would leave one core for all three, and no single cause is left. The gateway allocates about 370 MB a second, and its young collections stop it for 3 to 9 ms four times a second.

**The slow counts after a kill.** All 14 that took the gateway over 20 ms in the ten seconds after it began 0.6 to 0.8 s after the kill, just as the epoch that it had interrupted was published. No collection of over 12 ms fell there.
Ordinary epochs give up to 29 ms at the same point. So it is the arrival of a new epoch, and why that one costs 12 ms more is not known. `bench` now starts with a larger metaspace, since growing it took a full collection in the asker.

## Release 0.4.0, with no history

Version 2 (`3e19f53`) and release 0.4.0 (`46c7970`) ran in turn, three times each, with 4 million punctual phones. Every gate held, and every answer that was checked was right.

```sh
./throng bench --warmup 80s --duration 50s --samples 100
```

| Version | Cores, all servers | Phones a core, millions | Count p99, ms | After the fault | Slowest count, ms | Slowest to countable, s |
|---|---|---|---|---|---|---|
| 2 | 1.31, 1.28, 1.30 | 3.07, 3.13, 3.07 | 7.4, 7.1, 7.2 | 7.0, 6.9, 8.5 | 21, 19, 26 | 12.7, 12.6, 12.6 |
| 0.4.0 | 1.57, 1.49, 1.51 | **2.55, 2.68, 2.65** | 8.3, 8.6, 7.9 | 14.3, 12.3, 11.6 | 90, 65, 72 | 12.6, 12.8, 12.5 |

The median of 0.4.0 takes 16% more CPU, which is what its fixes cost together. Its slowest counts, which come after the fault, are slower in every run, and the cause is not known.
These short runs include much compiling, but leave out most of the forecast's work, which needs five minutes of history.
[The journal](first-version.md#version-2-against-030) has version 2 beside 0.3.0.

With rough phones (`--rough --warmup 70s`), one run of version 2 on another such machine held every gate: 2.11 cores, or **1.90 million phones a core**. All reports were served, at least 99.8% of
the phones were counted in each epoch, count p99 was 13.9 ms, and the slowest report was countable in 12.0 s.
