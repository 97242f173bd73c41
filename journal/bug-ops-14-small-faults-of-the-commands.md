# ops-14: small faults of the commands

**Found by** the `nodes` and `reading` testers, both models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a comma in the folder's path, the ledger never started. | Ratis keeps its folders as text, and splits that at commas. | It is handed the path itself. | `LedgerDamageTest.theFoldersPathMayHaveAComma` |
| `down` exited 0, and left running a node that was removed from an operator's folder. | It stopped only the catalog's nodes. | It stops every node that runs from the cluster's folder. | `LocalClusterTest.stopsANodeThatWasRemovedFromAnotherFolder` |
| `count` could hang on a gateway that stalled in mid-answer. | The JDK's timeout covers only the headers. | The whole answer is held to it. | `GatewayClientTest` |
| `--carry 0` was refused. | A length of time needed a unit. | Zero needs none. | `ParametersTest.lengthsOfTimeRoundTrip` |
| `serve` with an empty `data/` and an edited k exited 1, not 2. | Whatever stopped a running node gave 1. | Wrong parameters give 2. | None: it needs a process of its own. The tester's script shows it. |

**Cost.** None.
