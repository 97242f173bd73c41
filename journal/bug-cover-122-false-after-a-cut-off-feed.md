# cover-122: `false` for a carry after a feed was cut off

**Found by** the release's fault runs, on one of four new seeds. **Fixed** after 0.7.0; the last section has the cause. No short count reads `true` in it.

    ./throng chaos --seed 41102 --proxies 5

**How it shows.** At night, with a carry of 12 s, one feed is cut off for 11.9 s. Once it is back, its source is `hole` until a carry has passed, and large areas read `false` where the checker demands `true`.

| Code | Runs | Epochs that were needlessly `false` |
|---|---|---|
| 9e865c76 | 2 | 2, and 1 |
| 0030ddc3, before [cover-121](bug-cover-121-the-last-phones-of-a-returning-feed.md) | 1 | 5 |
| 0.6.0, by its own checker | 1 | None |

**Cause.** It is not traced. The time fits [the first rule](../docs/reference/coverage.md#the-rules): after a pause, a sender vouches for nobody for a carry.
So it may be [cover-67](bug-cover-67-a-whole-town-reads-false.md) again, or the checker may demand more than P3 does.

## A second case, at full size

    ./throng chaos --seed 41201 --full-size --flows

At 9e865c76, the western part of the service area read `false` for three epochs where the checker demands `true`. They began with the seventh of ten faults, a killed leader, which followed a pause of 80 s.
No feed was cut off. The two sound feeds stayed complete, and the feed that misbehaves had been `lapsed` for a minute. It was run once, and is not traced, so it may have another cause.

Nothing else was broken in that run: 123 million reports were counted, 13,142 answers were checked, and the slowest report was countable in 12.2 s.

`chaos --seed 41202 --full-size` failed in the same way, with flows off: three areas read `false` for the one epoch in which the leader was killed at its freeze, the eighth of its faults.
Again nothing else was broken, in 13,028 answers, and the slowest report took 12.7 s. So **both of the release's full-size seeds failed**, where seed 31101 had passed at 167f310d4.
[cover-121](bug-cover-121-the-last-phones-of-a-returning-feed.md), which excuses fewer missing phones, came between them, and is the first suspect. No run has tested that.

## The cause, and the fix

A model reviewed the rule, and ran the real `Judgement` on the full-size load's tile counts. The killed leader and cover-121 were innocent. Both cases were the checker's unruly feed, whose phones are all over the map though it is said to serve one corner.

| Case | Cause | Fix |
|---|---|---|
| Full size | A tile with too many lapsed phones is followed once they no longer show. It was then stated as `UNKNOWN`, which any area around it takes on, where a number is weighed. So *fewer* lapsed phones made the city `false`, under 12 of 80 secrets. | Its held-back number is stated, and weighed like any other. |
| Seed 41102 | A source that lacks over 1% is short wherever missing phones show. With about 130 they show, now and then, only in the whole service area. | Such ground is cut to the source's declared area. So is that of undeclared marks, and of a town that was found by its thin ground. |

**Tests.** `SmallFaultsTest`, under 40 secrets. With 100 and 130 lapsed phones the city read `false`, and with 50 and 300 it did not. All three sizes of the second case failed too.

**Cost.** Storage sees a followed tile's lapsed phones from about 80, with a patch's usual noise. It saw the tile's state before.
Outside a source's declared area, its missing phones make an area `false` only by their share.

**Afterwards,** `chaos --seed 41102 --proxies 5` passed, in its one run. `PatchStudy` was not run, since its observer reads no lapsed phones.

`chaos --seed 41202 --full-size` ran twice. The first run shared its cores with some thirty tests, had none to spare for 137 s, and never got going: it failed for availability and P2, and had no complete count to check.
The second, at 32dc8382 on twenty free cores, passed: 13 faults and 13,029 answers, and the slowest report took 12.6 s.
