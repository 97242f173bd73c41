# ops-47: upgrades changed closed answers about places

**Found by** the developers, who are models, and listed in the changelogs of 0.4.0 and 0.5.0. It is open for epochs of 0.4.0 and before.

**How it shows.** `people.count`, `min` and `estimate` of a closed window differ from what the release that stored it answered.

**Cause.** Those manifests name no estimator, so a correction of the code applied to them too. From 0.5.0 on, [they name one](rolling-upgrades.md).

**Not tried.** Bringing each old release's code back for its own epochs. Those windows have now had two answers, so it would change them once more.

**Tests.** `CorrectionsTest` is expected to fail while `Corrections` lists a changed number. `SavedDataIT` holds every saved answer against any further change.

From 0.5.0 on it holds their bytes. The fixture `version-5` has 103 closed answers as release 0.5.0 sent them: places and drawn areas, single epochs and windows,
series, local days, `usual`, batches and heat maps, in JSON, CSV and GeoJSON. They are asked before and after `upgrade finish`. Its history is 16 minutes, so no `usual` there has a past week.
