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

**Left.** The first catalog is never published. So if the live one has never changed, a ledger that is lost again just as the old disk returns takes that disk's (`ClosedPlacesTest.norIfTheCatalogHasNeverChanged`, expected to fail).
Servers with epochs and no catalog can also be emptied ones to which a gateway has handed a manifest. A gateway may believe them, since it corrects itself; the ledger would undo the live catalog for good.

**Cost.** A server that was cut off until a change had begun gets that catalog from the proxies, not from its peers.

**A wider case,** found by the `v-late` tester, a model, and open. The ledger is empty, every proxy has settings from before the restore, and one storage server returns with its old disk. A closed count went from 258 to 206.5 and a key vanished, though the cluster had been changed since.
From reading, `inPlaceOfSettings` gives up if any one server shows a version as high as the settings'. It has no test yet.
