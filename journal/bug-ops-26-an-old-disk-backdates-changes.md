# ops-26: an old disk's changes were taken backdated

**Found by** the `edge4` tester, a model.

**How it showed.** After a backup, a place was redrawn and `bbox` widened. The cluster was restored without those changes, and counted for over an hour. A server returned with them, and a closed count of the place went from 282 to 226.7, of another spot.

**Cause.** The old disk's catalog only added to the live one, so everyone took it. Nothing held its times against the epochs that had closed since.

**Fix.** `Catalog.backdates` tells. The ledger takes only the revocations of such a catalog, and goes on above its version. A server that has caught up does not take it from a peer, nor a gateway from fewer than most servers.

**Tests.** `RevocationTest.anOldDisksSettingForAnHourThatHasSinceClosedIsNotTaken`, and the gateway's `RestoreTest.aPlaceThatOneOldDiskRetiredBeforeEpochsThatHaveClosedStays`.

**Nodes that start.** These have no epochs of their own to tell by, and at first took it. But a server that holds an epoch was given each change before it, so it is a witness against any other:

| Who | Rule | Test |
|---|---|---|
| A server | Takes no change of the epochs on its own disk, unless half of the servers show it. | `OldCatalogTest` |
| A gateway | Begins with the highest catalog that most servers hold, or that none contradicts. It passes over one that half contradict, its own settings too, and waits while neither is so. | `RestoreTest.aStartingGatewayTakesNoChangeOfClosedEpochsFromOneOldDisk` |
| A ledger that was lost again | Passes over one that half contradict. | `ClosedPlacesTest.aLedgerThatIsLostAgainTakesNoChangeOfEpochsThatMostServersHold` |

**Cost.** A server that was cut off until a change had begun gets that catalog from the proxies, not from its peers.

## A ledger that has published nothing

**Found by** the `v-late` tester, a model. The ledger was empty, every proxy had settings from before the restore, and one server returned with its old disk. A closed count went from 258 to 206.5, and a key vanished.
Tests then showed the same in three more ways: a cluster that had never been changed; one proxy that started with such settings before `reopen`; and three servers of five up, one of them old.

**Cause.** Settings were checked only while the ledger had no catalog, and only if no server showed a version as high. A server with no catalog was no witness. Whatever fewer than half objected to was taken, even if most had not been heard.
The verdict was also kept when the ledger's state changed.

**Fix.** One rule, whatever a catalog comes from. Until the ledger has published an epoch, it takes other places or rules than it has recorded only if the `Witnesses` allow them:

| The servers' epochs | The ledger |
|---|---|
| All fit, but on servers whose own catalog half contradict; or most servers back it | Takes it. |
| Fit another catalog instead | Goes on with that, above both versions. It may be the first, which is never published. |
| Leave it open | Takes none, seals nothing and accepts no change. `status` names the sides, and says to start the servers that are down, or to empty the old disk. |

A server with epochs and no catalog now stands for the first. That needed two ways shut by which an emptied server could look so: a gateway hands on no manifest ahead of its catalog,
and an emptied server takes no peer's manifest without it. A server is no witness if its newest manifest states other rules than its catalog, so storage can't lower k by withholding one.
Nor is it with no catalog and epochs of an earlier release, which may have sealed by settings that it never published.

**A regression,** found by the `v-core` tester, a model. One disk was left, with a damaged `catalog`. Its peers copied its epochs, all stood for the first catalog, and the live places were lost.
Now a server without a catalog says so if it found one damaged, or if its settings have a later one than the first. While any does, none stands for the first (`ClosedPlacesTest.epochsThatHaveLostTheirCatalogAreNotTakenForTheFirstOnes`).
It says that by an unsigned, empty catalog in its tip, which earlier releases take for none.

**Options that lost.** Publishing the first catalog: nodes may list different addresses in it. Refusing whenever the live catalog is the first: an operator who no longer has those settings would have no way on.

`CatalogArbiterTest` shows that a verdict is not kept when the ledger's state changes; both of its cases fail if it is.

**Tests.** `ClosedPlacesTest`, `OldCatalogTest.anEmptiedServerTakesNoEpochWithoutItsCatalog`, and the gateway's `RestoreTest.aGatewayHandsOnNoManifestAheadOfItsCatalog`.

**Cost.** No format changes. After a lost ledger, an old disk can make the cluster wait while other servers are down. Half of the servers, if they lie together just then, can bring back an earlier list of places.

## Epochs with no catalog beside them

**How it showed.** The ledger was lost, and the `catalog` file was gone from every disk. With their first settings, the servers stood for the first catalog, and the live places were lost: a regression of the fix above.
The other way round, a cluster had never been changed, and one server and the proxies had settings that a restore gave up. Those were taken.

**Cause.** The servers' answers are the same whether the catalog never changed or has been lost, so the ledger guessed by their settings.

**Fix.** It asks the epochs. A block of places lists those in force, and the signed manifest vouches for it. The ledger rules once as if such servers had never had a catalog, and once as if they had lost it.
If that makes a difference, or no server has a catalog, `StoredPlaces` reads the newest epoch:

| Its places and rules | The ledger |
|---|---|
| Fit one of the two | Takes that. |
| Fit neither, as when the proxies have their first settings too | Waits for a `restore`, or for the right settings. |
| Fit both, or can't be read for 10 s, or it is a gap | Keeps a catalog that it has recorded. Otherwise it waits until the proxies and all servers have first settings, or all have later ones. |

**Tests.** `LostCatalogTest`, of which seven cases failed before, and the two of `ClosedPlacesTest` that were expected to fail.

**Cost.** An empty ledger of a cluster that was never changed reads one block for each 1,024 places, and waits 10 s if those are lost. After a gap, an old disk or old settings can make it wait for an operator, where it went on before.
If the catalog is lost from every disk, folder and backup, the cluster no longer goes on with its first places.
The fault run's check of P5 is wider by that read. It holds its epoch and partition to a stored manifest, but not which manifest that is, which of its blocks of places is read, how often, or that the ledger was empty.

**Left then.**

- If the epoch does not tell, and every node has the same abandoned settings, they are taken. That looks just like a lost catalog with the right settings, and refusing would leave no way on (`LostCatalogTest.oldSettingsOnEveryNodeAreNotTakenIfTheBlocksAreLost`).
- A gateway that starts while no server has a catalog goes by the first one until the proxies publish the live one. While they waited, a redrawn place's closed count read 91 for 299, and was right again after `restore`
  (the gateway's `RestoreTest.aStartingGatewayDoesNotGoBackToTheFirstPlacesIfEveryCatalogIsGone`). It would have to read the blocks too before it answers; that was not tried.

## The manifest names its catalog

Each fix above inferred what the proxies knew when they sealed the epoch. From [version 5](version-5.md) they state it: a manifest has its catalog's version, and a digest of the places and parameters up to its epoch.
A change only takes effect later, so every catalog that came from that one gives the same digest. One rule replaces the votes: **a catalog goes on only if it fits the newest manifest.**

| Who | Before | Now |
|---|---|---|
| A ledger that has lost its tail | `Witnesses`, `CatalogArbiter` and `StoredPlaces`: 530 lines | `CatalogArbiter`, about 220 lines, takes the best catalog that fits. If none does, it waits. |
| A gateway | Voted at its start, and then believed what it had | Takes no manifest that its catalog does not fit. It chooses again, and answers 503 while none does. |
| A gateway or a ledger that has only its settings | Went by them, with keys that a lost catalog had revoked | Waits for a catalog if the manifest names a later version. |

**A race that this would have exposed.** A release could be drafted under one catalog, and commit after a change that takes effect in its epoch. Its digest would then fit no later catalog.
The ledger now passes over such a release, and the epoch is sealed again (`ClosedPlacesTest.anEpochThatAChangeOvertakesWhileItIsCloakedIsSealedAgain`).

| Option | Why not |
|---|---|
| A digest of the whole catalog | A new key would make the live catalog differ from the newest epoch's, and a lost ledger could not tell that from a fork. |
| The version alone | After a restore, two catalogs can have one version. |
| Refuse a signed catalog too if it is below the manifest's version | A manifest can reach storage just before its catalog. If the ledger is lost then, nothing would let the cluster go on. |
| Delete the reading of blocks too | A backup of 0.4.0 ends in a manifest with no digest. `UnstampedEpoch`, about 160 lines, keeps the blocks' evidence and one majority rule for it. |

**Tests.** `LostCatalogTest` and `ClosedPlacesTest` now run each case twice, with the digest and without. Both tests that were expected to fail pass, and two cases that waited for an operator now go on.
The gateway's `RestoreTest.norToAKeyThatTheLostCatalogHadRevoked` is new.

**Cost.** 20 bytes a manifest, and one hash of the places for each epoch on the sealer, and for each slot on a gateway. A gateway that sees a manifest before its catalog asks again 100 ms later.
Without a digest, a server that returns before `reopen` now brings its places only together with its epochs.

**Left.** While the newest epoch is of 0.4.0, the first case of the list above can't be told from a lost catalog: `LostCatalogTest` has its two runs. A gateway then also goes by the first catalog while no server has one.

## Checked as a limit

[The check](checking-the-limits.md) lists what is left as a bug. The ledger's two runs are sound, but it takes the settings with no sign and no refusal, and closed answers change.
The gateway's case was not in the list of limits, and has a fix that was not tried: reading the blocks before it answers.
`LostCatalogTest.withNoStampTheyAreNotTakenEither` and the gateway's `RestoreTest.norIfTheNewestManifestNamesNoCatalog` are expected to fail.

## Asking, where the epochs of 0.4.0 can't tell

| Who | Rule, while the newest manifest has no stamp and no server has a catalog |
|---|---|
| A gateway | Answers 503 until a server has been sent a manifest since its start. Proxies send none during a dispute, and send their catalog first to a server that has none. |
| A ledger that was lost | Takes no settings, the first ones included, until `throng node recover NAME --settings` confirms them. The blocks can still overrule that. `restore` confirms them by itself if the backup has no catalog and the proxies' folders are at hand. |

Reading the blocks in the gateway lost: they list places, and say nothing of revoked keys, or of anything in a gap.

**Cost.** In an upgrade under the feed clock, the gateways of a cluster that was never changed may answer only once the new proxies run.

## Exclusions, the audit trail and other settings

| Setting | Why no old disk, old settings or restore can undo it |
|---|---|
| A key's scope | It is part of the key, and never changes. |
| An exclusion | It is in the stamp once it has begun. `PrivacyRecords` also adds any that a rival catalog, a proxy's settings or an operator's folder has, from the next free slot, unless one of them has removed it. |
| The JSON opt-out list | A catalog with none takes a rival's, unless its trail shows that it came from that rival. |
| The audit trail | The trails of rival catalogs are merged by time. |
| Sources, the time zone | `follows` can't judge what may be changed back. But each change leaves a line in the trail, so `restore` refuses to go on with a catalog that lacks one of the backup's lines. |

Keeping an exclusion's own start lost: closed answers would call ground excluded on which phones were counted. So between a restore that lacks it and its return, that ground is counted. From its return until it begins, [no epoch is](bug-leak-27-a-restore-undoes-privacy-records.md).

**Tests.** `PrivacyRecordsTest`, `CatalogChoiceTest`, and the two tests that were expected to fail.
