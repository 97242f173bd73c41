# cover-31: in a deep overload, a sound source reads `refused` and loses its `coverage`

**Found by** a model, [checking the new tables](checking-tables-and-sums.md).

**How it shows.** A surge takes 150,000 phones to 930,000, a proxy is killed, and about a sixth of the phones are taken. In the fifth epoch of shedding, sources that were complete before it
break `refused` beside `shed`. Areas then have no `coverage` for two epochs, where a number is promised. Counts are right, and `complete` is `false`.

```sh
THRONG_PROXY_OPTS='-Xmx1g -Dthrong.proxy.maxReports=150000' checker/record/record.py --seed 9132 --direct --scale 5 \
  --spare 160000 --feeds csv,lib --warm 30 'surge:all&after:14&kill:follower@6+30/5'
```

| Tables | Runs | Sources that broke `refused` | C19 |
|---|---|---|---|
| In place | 2 | Both | Broken in both; in one, for the whole service area too |
| Sorted | 1 | One | Held |

**Cause.** A feed left shed rows out of `received`, but entered the bad rows of every phone, since it refuses a row before it asks whether the phone is shed.
With a sixth of the phones taken, the run's 0.2% of late rows read as over 1%. The tables had no part in it.
The same mismatch made a backlog look six times as large to `delayed`. It also added the refused phones of the whole crowd to what an area lacked, beside present phones that were only the sixth.

**Fix.** An account is now of all phones: a shed row is received, and may be delayed. That needs no knowledge of the share, which moves within an epoch and over the carry that the rule sums.
Where rows are turned into counted phones, the epoch's share is applied. Entering only the bad rows of admitted phones was no option, since a skipped or unreadable row has no phone.
A source's usual rows, by which a hole is judged, no longer shrink in an overload either. `ShedBadRowsTest` fails without the fix, and holds that 2% of bad rows still break the rule.

The command above then broke no promise, in one run.

**Cost.** None.
