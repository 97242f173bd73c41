# cover-30: `coverage` is far too low after a surge on a source that is not complete

**Found by** a model, [checking the new tables](checking-tables-and-sums.md). Builds with the older, sorted tables fail alike.

**How it shows.** Five times a city's phones report through `chaos`'s unruly feed, are partly shed, and fall silent. Once their reports have run out, the whole service area
has a `coverage` of 0.163 to 0.165, where 0.986 to 1.000 of the phones are counted. That held for three epochs, until the next surge or the end of the run. Counts are right, and `complete` is `false`.

```sh
./throng chaos --seed 9134 --phones 400000 --epoch 4s --duration 60s --faults overload
```

It breaks P3 after both surges, and did so in both runs. With 30,000 phones and 45 s of faults the seed passes, with epochs of 2 s and of 4 s.

**Likely cause.** It has not been traced. 0.165 is the city over the city and the surge, so the surge's phones are still expected. In those epochs the feed's source
breaks `delayed` and `unplaced`, and a faulty source's silent phones are taken to be missing.

**What is left.** The [promises](../docs/promises.md) allow a `coverage` that is off when phones switch off while their source is down. This source is not down.
If its rows show that the phones have gone, the proxies should let them go. If they can't, this is that limit, and the checker should not demand the number. No test is marked for it yet.
