# ops-20: after a restore, one old disk undid `set k`

**Found by** the `operator3` tester, a model.

**How it showed.** Every disk but one server's was lost, and the cluster was restored and given `set k=40`. That server returned with a higher catalog of the history that had been given up. Later epochs had k 20, and all was well.

**Cause.** `Catalog.follows` compared revocations, gaps, keys and shapes, but not settings, nodes or retirements. So the abandoned catalog passed for the live one's successor.

**Fix.** A catalog follows another only if it has every one of its changes. Storage servers take no other from a peer, and gateways only once most servers show it.
For that, `set` no longer deletes a change that it replaces within the hour: otherwise a replacement could not be told from another history's change for the same hour. The format is the same.

**Tests.** `CatalogLineageTest`, `RevocationTest.aHigherVersionOnOneOldDiskDoesNotLowerK`, and the gateway's `RestoreTest.aHigherCatalogOnOneOldDiskTakesNoPlaceAway`.

Builds that wrote version 2 did delete such a change. So `restore`, and a server that has only its settings' catalog, also take one whose last change was replaced for the same hour (`CatalogChoiceTest`).

That took two histories that each ran `set` for the same hour for one. So `set` now begins each hour by repeating the values that held, and only a change that is alone in its hour can have been deleted
(`CatalogChoiceTest.twoHistoriesThatEachSetTheSameHourAreNotTakenForOne`). That refused a backup of such a build if the hour was set again both before and after the upgrade, which the `t-ops` tester, a model, showed. So a change that begins its hour and is no such repeat may have replaced one too
(`CatalogChoiceTest.soItIsIfThatHourWasSetOnceMoreAfterTheUpgrade`). A field that named the build would have done too, but would have been a new format.

Two such histories that were both written in version 2 still can't be told from one. Which proxies vote or drain is not compared.
