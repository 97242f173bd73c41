# cover-28: `coverage` is wrong by area as a town's surge ends

**Found by** a model, [checking the clients' record](checking-the-race.md).

**How it shows.** 20,000 more phones report in one town for 22 s, are partly shed, and fall silent. Counts are right, and `complete` is `false` throughout.

- For two epochs as shedding ends, every area gets the same `coverage`. The town, of 18,000 phones, read 0.825 for a true 0.70, and the others 0.825 for 0.995. All four surges showed it, by 0.03 to 0.18. The whole service area was right to 0.02.
- If the leader is killed during the surge, one epoch has no `coverage` for the town or the whole service area, where a number is promised. Both runs showed it.

**Cause.** `Shortfall.reached` is one share for everywhere. But phones that still report are back at once, and those that fell silent never are, so what is missing is all in one town.

In the second case `status` said that the town's source was `delayed`, though its feed had sent on time. The leader had nothing to do with it: a later run showed it with no kill.
The last of the surge's first reports came an epoch late. They were too few for `not-standing`, and enough for `delayed`, which is a fault, and a source that has a fault and has grown has no coverage.

**Fix.** `Refill` counts the sample by patch. It leaves out the phones that have a new report, since those are in the tables whether they were shed or not, so a town that reports every epoch has no sampling error at all.
A patch gets its own number only if it is three deviations from its neighbours' share; an even refill still stores one share and no patch. Giving every tile its own noisy number would, by arithmetic, put an even loss off by over 0.02 in about one area in ten.

Late newcomers are no longer `delayed` while the proxies shed.

Real processes then still read 0.828 for 0.802, in the whole service area. The sample was of phones that three epochs had not shed, but a report can stand from half an epoch earlier.
The first test had ended its surge on an epoch's edge, which hid that. So `shed` now lasts one epoch longer.

In virtual time, the healthy town had read 0.724 for 1.000, and the surge's 0.724 for 0.639. Both are now within 0.02.

**Tests.** `LocalSurgeTest`. On real processes, this failed its check C19, and passed in one run after the last fix. It takes about four minutes:

```sh
THRONG_PROXY_OPTS='-Xmx320m -Dthrong.proxy.maxReports=20000' checker/record/record.py --seed 4106 --scale 0.5 --spare 40000 \
  'surge:all@0.05+23/35' 'surge:all&after:11&kill:leader@0.05+12/5'
```
