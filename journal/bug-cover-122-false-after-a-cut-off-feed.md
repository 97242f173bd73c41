# cover-122: `false` for a carry after a feed was cut off

**Found by** the release's fault runs, on one of four new seeds. **It is open, and has no marked test.** No short count reads `true` in it.

    ./throng chaos --seed 41102 --proxies 5

**How it shows.** At night, with a carry of 12 s, one feed is cut off for 11.9 s. Once it is back, its source is `hole` until a carry has passed, and large areas read `false` where the checker demands `true`.

| Code | Runs | Epochs that were needlessly `false` |
|---|---|---|
| 9e865c76 | 2 | 2, and 1 |
| 0030ddc3, before [cover-121](bug-cover-121-the-last-phones-of-a-returning-feed.md) | 1 | 5 |
| 0.6.0, by its own checker | 1 | None |

**Cause.** It is not traced. The time fits [the first rule](../docs/reference/coverage.md#the-rules): after a pause, a sender vouches for nobody for a carry.
So it may be [cover-67](bug-cover-67-a-whole-town-reads-false.md) again, or the checker may demand more than P3 does.
