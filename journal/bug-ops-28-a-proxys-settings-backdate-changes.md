# ops-28: a proxy's settings brought back changes that a restore gave up

**Found by** the `t-ops` tester, a model.

**How it showed.** As [ops-26](bug-ops-26-an-old-disk-backdates-changes.md), but what returned was one proxy's `settings.json`. A closed count of a place went from 270 to 214.5 of another spot, for good.

**Cause.** A proxy went by its settings whenever they only added to the ledger's catalog, and had the ledger take them. A ledger whose catalog had never changed did not even hold one to compare with.

**Fix.** The ledger records its catalog from the start. Settings that would alter epochs that it has published give only their revocations, and the live catalog goes on above their version, so that other nodes with those settings take it.

The `v-ops` tester, a model, then showed it with an empty ledger, which has published nothing. That now passes over its settings if half of the servers hold epochs that they would alter
(`ClosedPlacesTest.soDoTheSettingsOfEveryProxyOfAnEmptyLedger`).

**Tests.** `ClosedPlacesTest.aProxysSettingsBringBackOnlyRevocations`, and the gateway's `RestoreTest.norFromItsOwnSettings`.

**Cost.** One entry in a new ledger.
