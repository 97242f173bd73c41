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

**Cause.** It has not been traced, and three runs on a busy machine can't say whether the tables matter. The `refused` is older than they are.
A first thing to check is whether that rule counts refused rows and all rows over the same phones while some are shed. No test is marked for it yet.
