# ops-33: `set retention` failed while storage was full

**Found by** the `v-late` tester, a model.

**How it showed.** Every storage server's disk was full. `set retention=2h`, which is how room is made, exited with 1 after 30 s: "has not reached every node: gateway-1 is ready". The change was in force all the same.

**Cause.** `set` waited for the gateways, which hear of a change only from a server that has stored it. The message listed their states, which had nothing to do with that.

**Fix.** `set` does not wait for gateways while no storage server is ready. They get the change before any epoch that is made under it. The message of every command now names the nodes that lack its change, and points to `status`.

**Test.** `ChangesTest.retentionCanBeShortenedWhileStorageCanHandNothingOnToGateways`.

**Cost.** None.
