# Release 0.7.0, timed against 0.6.0 and the first version

Each pair ran in turn, three times, on a fresh virtual machine with 32 AMD EPYC cores. Release 0.6.0 is `945f37c3`, and [the first version](first-version.md) is `3152165a`.
*Waited* is the seconds for which the machine's cores waited for their host. No run is left out.

## The city with history, against 0.6.0

```sh
./throng bench --rough --history 14d --places 300 --board
```

| | 0.6.0 | `9e865c76` |
|---|---|---|
| Waited, s | 7, 17, 7 | 2, 11, 3 |
| Count p50, ms | 4,215, 776, 5,050 | 1.24, 1.21, 1.15 |
| Count p99, ms | 8,962, 7,975, 10,019 | 11.7, 12.0, 12.7 |
| The gateway's cores | 4.42, 4.29, 4.34 | 1.03, 1.03, 1.06 |
| Storage's | 1.88, 2.01, 1.66 | 0.43, 0.39, 0.37 |
| The proxies' | 0.68, 0.71, 0.67 | 0.66, 0.65, 0.64 |
| Million phones a core | 0.57, 0.57, 0.60 | 1.89, 1.93, 1.93 |
| A board of 300 places, median, ms | 662, 751, 678 | 126, 155, 124 |
| The slowest board | 1,020, 1,199, 1,192 | 165, 219, 265 |
| The first board | 2,988, 1,724, 2,315 | 964, 922, 815 |
| Storage's memory, GB | 7.5, 9.0, 7.5 | 6.5, 6.5, 9.1 |
| Its largest server's, MB | 206, 244, 198 | 170, 175, 240 |
| The slowest report to be countable, s | 10.9, 10.9, 10.8 | 10.8, 10.8, 10.8 |

In all six runs every report was served, no count failed, even in the warm-up, and 120,000 checked answers were right.
Release 0.6.0 can't keep up with 1,000 counts a second here, so its times are mostly those of a queue. Storage's memory shows no clear gain.
The targets of 4 million phones a core, and of 50 ms for a board, are missed.

## The country, against 0.6.0

```sh
./throng bench --rough --city country --phones 40000000 --storage 12 \
  --server-cpus 0-7 --warmup 130s --duration 50s --samples 3
```

| | 0.6.0 | `0030ddc3` |
|---|---|---|
| Waited, s | 2, 1, **718** | 1, **292**, 0 |
| Reports served, % | 100, 100, 37 | 100, 100, 100 |
| Million phones a core, where all were served | 8.6, 9.7 | 12.7, 8.4, 13.5 |
| The proxies' CPU for a report there, ns | 1,073, 920 | 709, 1,074, 672 |
| Their resident bytes a phone there | 541, 499 | 497, 500, 515 |
| The gateway's cores | 0.86, 0.86, 1.07 | 0.60, 0.84, 0.56 |
| Storage's memory, GB | 3.1, 3.0, 3.1 | 2.0, 2.1, 2.1 |
| Count p50, ms | 1.9, 2.0, 2.4 | 1.3, 8.5, 1.2 |
| Count p99, ms | 46, 22, 181 | 12, 1,179, 11 |
| Failed counts, of 50,000 | 0, 0, 0 | 0, **3,595**, 0 |
| Failed counts in the warm-up | 0, 0, 5,507 | **2,296, 3,030, 1,954** |
| The slowest report to be countable, s | 13.1, 12.9, 14.7 | 12.0, **21.9**, 12.4 |
| The kill's epoch until countable, s | 3.1, 3.6, 5.4 | 2.7, 5.6, 3.1 |

Each run checked 18 answers by a scan, and none was wrong. On quiet hosts, a core serves about 1.4 times as many phones.
On a busy host the two failed differently, in one run each: 0.6.0 shed, and the new code was late and failed counts. Why those counts failed was not recorded.

### Counts that fail in the warm-up

This is new, and shows on quiet hosts too. Three more runs, with `--warmup 30s`, recorded each failure's message and time. They were of `4beaa6c7`, with two lines added to the driver.
They had 3,586, 1,575 and 4,605 failures, each run's within six seconds. All were the 503 of [the gateway's bounded queue](gateway-overload.md), and other counts waited for up to 6.7 s.
A cold gateway shares eight cores with cold proxies there, and meets 1,000 counts a second at once. What it spends those seconds on was not traced. Release 0.6.0 has no such bound, and so refuses nothing.

## Against the first version

It has no country, rough phones, history or board. So these are the plain city, and 40 million phones in that city on the country's eight cores.
It is asked over plain HTTP, which favours it.

```sh
./throng bench --warmup 90s --duration 60s
./throng bench --phones 40000000 --storage 12 --server-cpus 0-7 --warmup 70s --duration 40s --samples 3
```

| | 4 million: first | `3742c812` | 40 million: first | `4beaa6c7` |
|---|---|---|---|---|
| Waited, s | 21, 1, 3 | 1, 1, 1 | 219, 1, 1 | 145, 1, 8 |
| Million phones a core | 1.58, 1.51, 1.53 | 2.96, 3.00, 2.82 | 8.6, 9.7, 7.9 | 11.5, 13.9, 14.1 |
| The proxies' cores | 0.52, 0.56, 0.57 | 0.63, 0.62, 0.63 | 1.90, 1.54, 2.35 | 2.51, 2.04, 2.02 |
| Storage's | 1.28, 1.33, 1.29 | 0.22, 0.22, 0.22 | 1.12, 0.91, 1.07 | 0.09, 0.08, 0.08 |
| The gateway's | 0.74, 0.77, 0.75 | 0.50, 0.50, 0.57 | 1.65, 1.68, 1.67 | 0.89, 0.75, 0.74 |
| Count p50, ms | 1.43, 1.55, 1.49 | 0.68, 0.66, 0.74 | 29,098, 68, 2,908 | 1.7, 1.2, 1.1 |
| Count p99, ms | 15.1, 15.5, 15.7 | 5.3, 5.2, 6.0 | 33,817, 3,148, 8,176 | 19, 12, 11 |
| The slowest report to be countable, s | 12.3, 12.4, 12.3 | 11.6, 11.7, 11.7 | 13.3, 12.9, 15.1 | 12.5, 12.5, 12.3 |
| Answers that were scanned, a run | 440 | 60,000 | 14 | 18 |
| Wrong | 0, 0, **1** | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

No measured count failed. The new code failed 1,702 in the warm-up of its last run at 40 million. The first version's wrong result was not looked into.
The gain is all in storage and the gateway: the proxies cost no less than the first version's.
Release 0.3.0 once served [more phones a core](first-version.md#release-030-against-it) than this one: 3.6 million in the same city. The two were not run in turn.

## Long windows, against 0.6.0

```sh
./throng bench --rough --history 90d --places 300 --write-only D   # 14 GB, 3 minutes
./study ReadBenchmark D 7719
```

Each release wrote its own history, and no run waited for over 4 s. The figures are medians of new questions, and the worst median of questions that are asked again, in milliseconds.

| Question | 0.6.0 | Again | `1f4697c1` | Again |
|---|---|---|---|---|
| A gateway's first: a place's 90 days | 856, 1,101, 831 | | 902, 933, 975 | |
| A place's 90 days, by the hour | 114, 138, 119 | 30 | 120, 101, 102 | 24 |
| The same, between any two epochs | 115, 146, 119 | 97 | 100, 108, 113 | 75 |
| 300 places' day, by the hour | 276, 330, 255 | 78 | 267, 238, 224 | 64 |
| Their week of hourly visitors | 2,616, 3,042, 2,530 | 282 | 2,147, 1,891, 1,897 | 247 |
| A district's week, by the hour | 199, 248, 208 | 10 | 158, 190, 183 | 9 |
| Its 90 days | 1,544, 1,543, 1,518 | 30 | 1,217, 1,262, 1,188 | 33 |
| The service area's 90 days | 24, 27, 24 | 31 | 23, 21, 20 | 28 |
| CAMARA's density for a day | 346, 372, 361 | 23 | 377, 309, 291 | 23 |
| A heat map of a day | 772, 873, 791 | 26 | 661, 598, 569 | **577** |
| The whole city's heat map of an hour | | | 269, 245, 226 | 278 |
| That of a day | | | 500, 461, 487 | 456 |

**A period's heat map that is asked again takes twenty times as long as in 0.6.0:** 577, 512 and 524 ms, against 26, 25 and 22.
The benchmark reorders the fields, so that the cache of whole answers misses. The likely cause is that a map is now [summed by tile](heat-maps-by-tile.md), and no longer made of counts that the gateway keeps. That was not traced.

## Not timed again

A network's events, the feeds, the loads on separate machines and the other databases.
