# ops-2: `node remove` of proxies stopped the ledger for good

**Found by** the `nodes` tester, a model.

**How it showed.** Three removals at once, or three in turn while a non-voter was down, each exited with 0 and left no leader. Removing a proxy whose replacement had not started
left a ledger that could not start again.

**Cause.** One change of the catalog both chose new voters and revoked the old one. The ledger follows the catalog a step at a time, and only when the new voter runs. So revoked
proxies were still voters, and could neither vote nor be voted out.

**Fix.** A removal has two steps. The first gives the vote away, to a proxy that answers (`TopologyRules.withoutVote`), and is refused if none can take it. The second revokes.
`CatalogHandler` refuses the second until the leader's own log, and any change under way, has no vote for that proxy (`Ledger.voters`).

The guard is in the leader, not in the command, so it holds for commands that run at once and for older ones. Counting the voters that would be left, and revoking at once if
they are a majority, was not enough: the start gate needs both other voters of three, so the ledger would run on and never start again.

A ledger that is already in that state could not be recovered, since a recovery needs a majority of its voters. If most are revoked, `node recover` now has the members set that log aside, and go on from storage
(`MembershipTest.aLedgerWhoseVotersWereRevokedCanBeRecovered`).

**Tests.** `RevocationTest.aProxyIsNotRevokedWhileTheLedgerNeedsItsVote`, `AdminClientTest.aProxyIsNotRemovedUntilItsReplacementRuns`,
`TopologyRulesTest.aProxyThatLeavesGivesItsVoteToOneThatAnswers`, and `MembershipTest.aLeaderDrainsAndIsReplaced` on real members.

**Cost.** Revoking a voter takes a few seconds more, and needs its replacement running, even with `--force`.
