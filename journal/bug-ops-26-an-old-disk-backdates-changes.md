# ops-26: an old disk's changes were taken backdated

**Found by** the `edge4` tester, a model.

**How it showed.** After a backup, a place was redrawn and `bbox` widened. The cluster was restored without those changes, and counted for over an hour. A server returned with them, and a closed count of the place went from 282 to 226.7, of another spot.

**Cause.** The old disk's catalog only added to the live one, so everyone took it. Nothing held its times against the epochs that had closed since.

**Fix.** `Catalog.backdates` tells. The ledger takes only the revocations of such a catalog, and goes on above its version. A server that has caught up does not take it from a peer, nor a gateway from fewer than most servers.

**Tests.** `RevocationTest.anOldDisksSettingForAnHourThatHasSinceClosedIsNotTaken`, and the gateway's `RestoreTest.aPlaceThatOneOldDiskRetiredBeforeEpochsThatHaveClosedStays`.

**Left.** A server or gateway that is starting can't tell it from a change that it missed, and may go by it for the seconds until the leader has replaced it. A ledger that is lost again just then takes it.

**Cost.** A server that was cut off until a change had begun gets that catalog from the proxies, not from its peers.
