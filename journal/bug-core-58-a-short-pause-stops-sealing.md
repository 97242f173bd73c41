# core-58: a short pause of one proxy stopped all sealing

**Found by** a model that tested [core-51](bug-core-51-acknowledged-with-one-holder.md)'s fix, which caused it. No release had it.

**How it showed.** With 4 million carried phones and links of 10 Mbit/s, a follower was paused for 2.5 s across a close. The next epoch was 43 s late. On a thinner link, epochs became gaps.

**Cause.** The decision replaced the paused holder with a standby that had no tables, and the next epoch waits until each table is in two sites.
The paused proxy lacked only the epoch's last parcels. But nobody served those after the decision, so it copied whole tables too.

**Fix.** A standby keeps the parcels while it rebuilds, and now serves them. The holder that it replaced fetches those that it missed, and scans its old tables (`MissedParcels`).
So the wait goes by an epoch's reports, and no longer by the tables' size.

**Option that lost.** Sealing on without the second table brings core-51 back.

**Test.** `StarvedStandbysTest.aProxyThatStallsAtACloseMakesNoLaterEpochLate`, for a follower and for the leader. Both failed before.

**Cost.** A replaced holder asks up to four times in vain if the standby has let the parcels go. That is so after 3 s of silence, and then nobody waits for its copy.
