# ops-12: after the upgrade, 0.3.0 could not read its own folders

**Found by** the `backup` and `leads` testers, both models. Fixed.

**How it showed.** After one `key create`, a feed of 0.3.0 did not start, and the guide's way back started no node: `Unrecognized field "carryMillis"`.

**Cause.** Each change of the catalog is noted in every `settings.json` at hand, and the whole file was written anew, with the parameters that 0.3.0 lacks.

**Fix.** Only the file's `catalog` is replaced. That is as 0.3.0 wrote it until something new is used: `set`, a declared gap or a place's least stay. The guide now has the operator copy
whole folders, which also covers those, and keeps a node from going back with a newer catalog than its data.

**Test.** `LocalClusterTest.aNewCatalogLeavesTheRestOfAnOlderReleasesSettingsAsItIs`.

The guide's steps and its way back were then run on real processes: from a build of version 2, and from 0.3.0 with one storage server dead. Closed counts were the same before, after and back.

**Edited bounds.** `bounds` that were edited alike in every folder, before the first start on this release, changed closed answers. 0.3.0
[recorded no parameters](fixed-parameters.md) beside its data. But it fitted its tiles to the service area, and each manifest's rest is a box of whole tiles, which a wider or narrower area does not have.
So a storage server whose newest epochs are of 0.3.0 does not start if that box is off its grid (`EditedBoundsTest`). Proxies that ran meanwhile may have recorded the edit, so the message says to delete that record.

At first it looked only at the last hour, so an edit passed if that hour had no rest. It now goes back to the newest hour that has one (`EditedBoundsTest.norIfOnlyAnEarlierHourShowsThat`).
That reads each empty hour's manifests at a start, until the first epoch of a later release.

**A limit.** It does not notice an area that was moved and kept its size.
No check of the data can notice a move. Two clusters of 0.3.0 were fed one crowd, the second with its bounds and its phones 0.125° further west. Their block logs were the same byte for byte; of storage's files, only the signed
manifests and notice differed, and neither states the bounds. So bounds that were moved look like a cluster that was made there. The guide has the operator check them.
`EditedBoundsTest` shows that the two have the same tiles. Asking the operator to state the bounds at the first start would not help: whoever edited them would state the edited ones.
A test that was expected to fail has gone. Its history was one zero byte, so it showed only that a node with data and no record takes its peer's word.

## Checked as a limit

[The check](checking-the-limits.md) agrees that the data can't show a move. But a limit's answer must say what it does not know, and these closed answers move with no sign and no refusal. So it is listed as a bug. `EditedBoundsTest.norIfTheAreaWasMovedAndKeptItsSize` is expected to fail. Only a fact from outside the data, such as the operator's word, could make it pass.

## Asking for the bounds

A storage server whose newest epochs are of 0.3.0 now starts only with a record of its parameters. `up --bbox` or `serve --bbox` writes one, if the stated bounds are the settings'. A server that runs vouches for the others, as it does for any new node, so no new file was needed.
The message asks for the bounds that the cluster was *created* with, and says what an edit would do. An operator can still state wrong ones, but no longer by not knowing that it matters.

**Cost.** One option, once, in an upgrade straight from 0.3.0 or before. A cluster that has run 0.4.0 has the record, and is not asked.
