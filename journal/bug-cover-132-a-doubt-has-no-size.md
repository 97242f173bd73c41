# cover-132: a doubt about a village holds for any area around it

**Found by** a model's review of why `complete` keeps breaking. **It is open.** No short count reads `true` by it.

**How it shows.** A village has 400 rows with no id, or 400 phones that switch off in a deploy. Its city of 300,000 reads `false`, or `null`.

**Cause.** An area takes the worst state of any patch that it touches. Missing and lapsed phones are weighed against the area's own, but a state is not.

These are put here too, and were not run again: a town that stays `false` after a kill until it has its number or its source is retired; the `null` of a fallen sender, or of an upgrade;
no `coverage` while phones are unknown; and the needless doubts that testers saw once and did not trace.

**The fix to make.** State a held-back number of doubted phones for each patch, and weigh it as `missing` is. [cover-122](bug-cover-122-false-after-a-cut-off-feed.md) did that for lapsed phones, which had a number already.
This one needs a new part of the manifest, the gateway's sum, and the checker's own. It was not tried.

**Tests.** `SmallFaultsTest.soDoItsNamelessRows` and `andThoseThatSwitchOffInADeploy`, both marked.
