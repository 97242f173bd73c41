# core-39: a leader that lost one link, sealed and died took acknowledged phones with it

**Found by** the `record` tester, a model.

**How it showed.** The leader's link to one follower was cut, and it was killed just after the next decision. The next epoch had 15,146 of 15,320 phones whose reports stood, and `coverage` was unknown for four epochs.
If the kill came before the verdicts, a sixth of the epoch's were `unknown`. Only one proxy was at fault.

    checker/record/record.py --scale 0.5 --feeds lib,csv 'cutfrom:leader:follower&slowpeers:leader:20&after:7&kill:leader@5+4/10'

**Cause.** The leader passed the follower over, and made the third proxy the standby of the shards that the two had shared. That had no phone table to start from, so the leader alone had the new table and the verdicts until they were copied.
The follower, which was sound, threw its old tables away when it heard of the decision. [core-21](bug-core-21-decided-with-one-holder.md) had taken this for a second fault.

**Fix.** What makes the table is now on other proxies before the decision.

- If a holder that is passed over is up, or some proxy reaches more than the sealer, the new standby fetches the shard's parcels as any other does.
- That holder keeps its old table until it has the next.
- After the decision the standby fetches the old table, and makes the new one and the verdicts itself. If it can't, it copies the new table as before.

**A cut just after the freeze.** Another `record` tester, a model, cut the link just after the freeze, to a follower that had been paused earlier in the epoch. After the leader's death, 5,072 verdicts were `unknown`, and the next epoch had 15,098 of 15,337 phones.
That follower has answered, so it is the standby, but it lacks parcels and never hears that it should fetch them. `Sealer.unite` ignored a call that failed or was late, and the epoch was decided with one holder.
Now, if the sealer's own proxy tallies and such a standby has fallen silent or slow, the next attempt passes it over, which brings in the fix above. That costs one more attempt, once an epoch at most.
`TwoHoldersTest.norWhenThatLinkIsCutJustAfterTheFreeze` failed before. On real processes, 3 of the tester's 10 tries lost phones before the fix, and 0 of 12 after it. It was not run at full size, where fetching the reports may outlast the wait.

**Options that lost.** Copying the tables before the decision takes longer than the 15 s allow in a country. Handing the lead to a proxy that reaches both ends could pass it between those ends for ever, and does nothing for a link that is only slow.

**Test.** `TwoHoldersTest.norWhenALeaderWithOneBadLinkSealsAndDies`, with a cut link and a slow one, and three and five proxies. All four cases failed before. The tester's two scripts now lose nothing.

**Cost.** In the first epoch after a live proxy is passed over, the sealer waits up to 0.7 s for those parcels. The standby keeps the epoch's rows until it has made its tables. Neither was measured.
As for any standby, the epoch is decided even if the parcels take longer. And the tables must be made before the next epoch is sealed.
