# cover-30: `coverage` is far too low after a surge on a source that is not complete

**Found by** a model, [checking the new tables](checking-tables-and-sums.md). Builds with the older, sorted tables fail alike.

**How it shows.** Five times a city's phones report through `chaos`'s unruly feed, are partly shed, and fall silent. Once their reports have run out, the whole service area
has a `coverage` of 0.163 to 0.165, where 0.986 to 1.000 of the phones are counted. That held for three epochs, until the next surge or the end of the run. Counts are right, and `complete` is `false`.

```sh
./throng chaos --seed 9134 --phones 400000 --epoch 4s --duration 60s --faults overload
```

It breaks P3 after both surges, and did so in both runs. With 30,000 phones and 45 s of faults the seed passes, with epochs of 2 s and of 4 s.

**Cause.** The surge's good rows drowned the bad ones, so the source was sound, and its baseline took the surge in. When the surge ended, the bad rows were over 1% again.
Every phone that ran out from then on was put down to that fault: two million phones, for a few hundred late rows.

| Option | |
|---|---|
| Take no baseline while shedding | A surge that fits does the same: 0.31 for 0.98 in `AfterASurgeTest`, with nothing shed. |
| Give no number beyond the *share* of rows that are bad | A fault that hits idle phones costs more phones than rows, and is promised a number. Not built. |
| Cap the loss at the bad rows | A guess. Most phones may be held up behind the few late rows, and that looks the same. Not built. |
| **Give no number beyond the *count* of bad rows** | A bad row keeps one phone out at most. |

**Fix.** The baseline keeps the most phones that the faults since can have kept out: a carry of bad rows at their highest rate. A silence, a hole or a lost table has no such bound.
A greater loss makes `coverage` `null`.

**Cost.** A phone with three rows in a carry counts three times in the bound. Phones that switch off within that margin still read as missing, as they do while a source is down.
