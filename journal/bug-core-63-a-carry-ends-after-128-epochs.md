# core-63: a long carry ended after 128 epochs with no reports

**Found** by a tester, which is a model, on 0.7.0 and 0.6.0. Under an hour's carry, phones that reported together every 25 minutes left gaps from 21 minutes 30 s on.

**Cause.** An empty epoch is counted while the last reports stand. The sealer looked for those among the ledger's last 128 decisions.

**Fix.** The ledger never drops the last decision that had reports: the next oldest goes in its place. So no format changes, and it works during an upgrade. "No report has arrived for" is now right beyond 128 epochs too.
A field for that epoch would have been plainer, but had to wait for `upgrade finish`, and be worked out for an old ledger.

**Every other fixed window,** against epochs from 1 s, a grace of up to 60 s, and a carry of up to an hour:

| Window | Result |
|---|---|
| A feed's accounts: 8,192 | **Too few.** With 1,024 parts that is eight epochs, and 62 may be open. [Pages](bug-core-64-many-parts-stop-the-counting.md) have no such limit. |
| A feed's epochs: 120 s | The longest grace and a minute's wait take 121 s. It is now 125 s. |
| A proxy's held epochs: 128 | Up to 139 are wanted when nothing is sealed. The feed sends the refused ones again within their grace: `LongGraceTest`. |
| The shedder's epochs, and a feed's shares: 128 | The same case. Those epochs are not shed until older ones go. Read, not run. |
| Rulings: 128 epochs, and 512 more | They are promised for a minute. Read. |
| Shed shares, doubts, short towns | They are in the newest decision, and go by time. Read. |
| A table's catching up: 32 epochs; a gateway's sliding counts: 128 | Beyond them the work is done afresh. Read. |

**Test.** `CarryTest.aLongCarryOutlastsTheDecisionsThatTheLedgerKeeps` failed first. The tester's recording has no gap.

**Cost.** None. Epochs that were closed as gaps stay gaps.
