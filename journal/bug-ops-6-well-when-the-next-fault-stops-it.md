# ops-6: "All is well" when the next fault would stop the cluster

**Found by** the `nodes` tester, a model. Fixed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Proxies in racks a, b, c, a. After `drain` and `resume` of b's, rack a had two of three votes, and its loss stopped all counting. | Voters stay voters, and nothing looked at their racks. | `resume` takes a vote back from a rack whose loss would stop the ledger. Until then `status` names the rack and that command. | `AdminClientTest.statusNamesARackThatHasMostVotesAndResumeTakesOneBack` |
| (From reading.) The ledger's voters can lag the catalog's. | `status` knew only the catalog's. | The leader reports a difference. | `NextFaultTest` |
| A follower's disk was full for a minute. The leader was killed, and none was elected. | Ratis writes into room that it has claimed, and needs more only for a vote or a segment. | A proxy reports less than 16 MB free. | `NextFaultTest`, for the rule alone |
| One storage server's clock was 300 s ahead, and then a second. Every count of `now` got 503. | Gateways go by the median of those clocks, and nobody compared them. | On the wall clock, a gateway reports two that are over 10 s apart. | `StorageClocksTest` |
| Every storage server's clock jumped ahead alike. Counts of `now` got 503, although the proxies went on. | The same median. | `ClusterTime` follows no jump ahead, and is never before the newest epoch's close, so a jump back hides no staleness either. A gateway that starts after the jump goes by its own clock, once an epoch arrives on time by that. | `StorageClocksTest`, four cases |

**Not chosen.** Spreading the votes at every change of the catalog: `node add` would give one to a proxy that has yet to start.
`status` is silent where no single move of a vote helps, as with only two racks.

**What can't be told.** A gateway that starts while its own clock and most of storage's are ahead alike gives 503 until they are mended: it sees just what it would if the proxies were that far behind.
It is listed as a limit. Having the proxies state their own clocks in each manifest was weighed too: it would end the case of a suspended cluster, but not that of proxies whose clocks are all behind. Two sides disagree, and there is no third.

**Tried, and no fix is possible.** The proxies queue at most eight releases, so a gateway was patched to go by the epochs once more than eight had arrived at an even pace. It answered after twelve epochs.
But it also served hour-old counts as `now` when every clock of its own side was right and the cluster's time was an hour behind, as it is after every proxy's machine was suspended, until `clock accept`.
In both cases it reads the same clocks and gets the same epochs at the same pace, so any rule that answers in one is wrong in the other. It refuses in both (`aGatewayThatStartsWhileTheProxiesAreAnHourBehindServesNothingAsFresh`).

**A suspended gateway** finds every clock ahead on waking, its own too. It took that for a jump, and served stale data as fresh for one more `max_staleness`. Now it asks storage afresh, and believes the clocks until an epoch
arrives over 3 s later (`StorageClocksTest.aGatewayThatWasSuspendedServesNothingAsFreshUntilAnEpochArrives`). So if all clocks do jump together, `now` gets 503 for about an epoch.

**Cost.** `status --check` fails in more cases, and for some seconds after a change of voters.
