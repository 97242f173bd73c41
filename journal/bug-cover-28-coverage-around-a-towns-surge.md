# cover-28: `coverage` is wrong by area as a town's surge ends

**Found by** a model, [checking the clients' record](checking-the-race.md).

**How it shows.** 20,000 more phones report in one town for 22 s, are partly shed, and fall silent. Counts are right, and `complete` is `false` throughout.

- For two epochs as shedding ends, every area gets the same `coverage`. The town, of 18,000 phones, read 0.825 for a true 0.70, and the others 0.825 for 0.995. All four surges showed it, by 0.03 to 0.18. The whole service area was right to 0.02.
- If the leader is killed during the surge, one epoch has no `coverage` for the town or the whole service area, where a number is promised. Both runs showed it.

**Cause.** `Shortfall.reached` is one share for everywhere. But phones that still report are back at once, and those that fell silent never are, so what is missing is all in one town.

In the second case `status` said that the town's source was `delayed`, though its feed had sent on time. Why it broke that rule is not known.

**Why it is open.** No fix has been tried. The sample of phones that were never shed could be counted by patch, as a source's loss is.

**Test.** None is marked. This fails its check C19, in about four minutes:

```sh
THRONG_PROXY_OPTS='-Xmx320m -Dthrong.proxy.maxReports=20000' checker/record/record.py --seed 4106 --scale 0.5 --spare 40000 \
  'surge:all@0.05+23/35' 'surge:all&after:11&kill:leader@0.05+12/5'
```
