# leak-34: a cut-off gateway answered a revoked key, and a resumed watch passed `--history`

**Found by** the `privacy` tester, a model.

**How it showed.** Five minutes after `key revoke`, a gateway with no links answered that key from memory. A watch that resumed got ten events from before its key's history.

**Cause.** Both trusted an old decision. A gateway needed a majority of storage only once, at its start. A watch's events were cached with no regard to when the scope was checked.

**Fix.** A gateway knows its keys for 10 s from the last word of most storage servers, as a proxy knows its feeds. `key revoke` waits that long if a gateway is silent.
The cache of events also goes by the newest epoch, for keys with a history.

Any one server's word would keep more answers, but a site can be cut off with its gateway and its storage together.

**Tests.** `KeysTest.aGatewayThatIsCutOffStopsAnsweringAKeyThatMayBeRevoked` and `WatchTest.aResumedWatchGetsNoEventThatHasLeftItsKeysHistory`.

**Cost.** After 10 s without most of storage, closed windows get 503 too.
