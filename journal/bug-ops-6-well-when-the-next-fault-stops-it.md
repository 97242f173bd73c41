# ops-6: "All is well" when the next fault would stop the cluster

**Found by** the `nodes` tester, a model. Fixed, but for the last case.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Proxies in racks a, b, c, a. After `drain` and `resume` of b's, rack a had two of three votes, and its loss stopped all counting. | Voters stay voters, and nothing looked at their racks. | `resume` takes a vote back from a rack whose loss would stop the ledger. Until then `status` names the rack and that command. | `AdminClientTest.statusNamesARackThatHasMostVotesAndResumeTakesOneBack` |
| (From reading.) The ledger's voters can lag the catalog's. | `status` knew only the catalog's. | The leader reports a difference. | `NextFaultTest` |
| A follower's disk was full for a minute. The leader was killed, and none was elected. | Ratis writes into room that it has claimed, and needs more only for a vote or a segment. | A proxy reports less than 16 MB free. | `NextFaultTest`, for the rule alone |
| One storage server's clock was 300 s ahead, and then a second. Every count of `now` got 503. | Gateways go by the median of those clocks, and nobody compared them. | On the wall clock, a gateway reports two that are over 10 s apart. | `StorageClocksTest` |

**Not chosen.** Spreading the votes at every change of the catalog: `node add` would give one to a proxy that has yet to start.
`status` is silent where no single move of a vote helps, as with only two racks.

**Still open.** When every storage server's clock jumps ahead alike, counts of `now` get 503, although the proxies go on as if it had not. No fix was tried. A gateway would need the
cluster's time, which only proxies have. `StorageClocksTest.countsGoOnWhenEveryClockJumps` is expected to fail.

**Cost.** `status --check` fails in more cases, and for some seconds after a change of voters.
