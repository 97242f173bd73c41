# core-88: in a backlog, the sealer gave up tables that were about to be rebuilt

**Found by** `StarvedRestingStandbysTest.whenTheirScansAreFarBehind`, which began to fail with [core-81's fix](bug-core-81-tables-were-copied-one-at-a-time.md). It was seen only in virtual time.

**How it showed.** All three proxies were starved, and sealing was over 45 s behind. The leader died just after a decision, and 50,315 of 150,000 acknowledged phones were no longer carried.

**Cause.** The standbys had the old tables and the parcels, and were to scan them once the dead tallier had been silent for 3 s. But an epoch that is within 15 s of becoming a gap was sealed "whoever is missing", and that covered tables that were being rebuilt.
The test had passed by luck. Those rebuilds also held up a few others, from a live tallier, and the sealer [always waits for a *second* copy](bug-core-51-acknowledged-with-one-holder.md). Once those were copied side by side, nothing held it back.

**The fix.** The sealer also waits for a table's *only* copy, even at the cost of a gap, if a proxy that answered is rebuilding it and one that answered has the table before. A rebuild that needs a silent proxy is given up as before.

**Test.** That one, unchanged.

**Cost.** In such a backlog an epoch may become a gap, where it would have been sealed without those phones.
