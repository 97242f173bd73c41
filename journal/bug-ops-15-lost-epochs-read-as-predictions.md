# ops-15: lost epochs were answered as predictions, while all was well

**Found by** the `operator` tester, a model.

**How it showed.** Under the feed clock, every storage disk was lost and restored from an older backup while the proxies ran. Until another epoch was fed, `status` was healthy, `gap list` was empty, and a closed window of 1,500 was answered as a prediction of 300.

**Cause.** Only the next manifest told storage that there had been later ones, and under the feed clock none need come.

**Fix.** The leader already asks one server every 2 s. If that lacks the newest published manifest, the leader sends it again. The server then knows of the hole, and the others learn of it from that server.

In the few seconds until then, a gateway that has seen those epochs refuses to predict them. One that started after the loss predicts nothing until some server has had a manifest from a proxy since its own start.
Closed windows need no proxy, as before.

**Cost.** Under the feed clock, a gateway's first prediction takes one more call, and just after storage has started it waits a few seconds. While no proxy has run since all of storage started, predictions get 503.

**Test.** `LostHistoryTest.storageThatHasLostItsNewestManifestGetsItAgainThoughNothingIsFed`, and the gateway's `RestoreTest.epochsThatStorageHasLostAreNotPredicted` and `norByAGatewayThatStartsBeforeTheProxiesHaveToldStorage`.
