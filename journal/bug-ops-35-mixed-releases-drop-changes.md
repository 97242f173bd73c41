# ops-35: release 0.3.0 dropped the parts of a change that it does not know

**Found by** the `t-ops` tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Between steps 2 and 4 of the upgrade, `set` never ended, and committed ten empty changes a second. `place add --min-stay` added the place without its least stay. | An old proxy drops unknown fields and takes the rest. The command took that for another operator's change, and tried again. | A change of parameters, gaps or least stays is refused while a proxy of 0.3.0 answers. Its status has no `notes`, which tells it. | `ChangesTest.proxiesThatWouldDropAChangeAreNotAskedToTakeIt` |
| After the upgrade, `key create` of 0.3.0 cancelled a `set k=50` that had yet to begin, and earlier backups were then refused. | The old command drops the same fields, and proxies guarded only hours that had begun. | Proxies refuse a catalog that drops a setting, and say to upgrade the command. | `ClosedPlacesTest.aCommandThatKnowsNothingOfSettingsCannotDropOne` |

**Cost.** Such a change first makes two more calls to each proxy.
