# cover-48: healthy feeds read incomplete

**Found by** model testers, on real clusters.

**An overlapping deploy: mostly fixed.** A source stayed `false` for good if 3% of its phones switched off meanwhile, or the new run was restarted.
The guess of a successor caused both, and [cover-37](bug-cover-37-a-dead-feed-is-taken-for-replaced.md) replaced it. `ExpectedFeedsTest` has them.
If over about 15% go during the deploy, the old run is still expected until the source is retired. The input is that of a new run which lacks those phones.
`SmallSignsTest.aDeployWhileAThirdOfThePhonesSwitchOffEndsComplete` is expected to fail.

**A new source's first report: fixed.** In an epoch's grace, it was tallied an epoch before it was declared, and one such row made everywhere incomplete.
Beside a larger source, such rows now count only once the holdback shows them. `SmallSignsTest` has it.

**A change of opt-outs: open.** Phones that leave the list count as having been silent, which is `carry-too-short`. Those that join it count as lost in a harmless hole.
The tables can't tell an opted-out phone from a silent one. No fix has been tried.
