# core-28: a leader whose site was slow handed the lead to its site-mate

**Found by** the `record3` tester, a model.

**How it showed.** Five proxies in three sites. The links of the leader's site slowed to 450 ms each way. The three healthy voters had no leader for up to 44 s, and a report took 54.6 s to be counted.

**Cause.** The successor was the voter with the longest log among those that answered within 700 ms, and only the site-mate did. Ratis made it a candidate at once. Its votes came too late, so it raised the term again and again, and kept the others from electing anyone.

**Fix.** A leader that stands aside and is not answered by a majority names no successor. It steps down, and an ordinary election follows. Otherwise it prefers a voter of another rack, so the lead can't pass to and fro inside a slow site.

**Test.** `SuccessorTest`.

**Cost.** An election takes about a second, where a hand-over takes a round trip.
