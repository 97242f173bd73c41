# cover-7: raising `carry` made a dead feed's town read empty at coverage 1

**Found by** the `record` tester, a model.

**How it showed.** A town's feed was dead, and rightly had coverage 0. From the epoch in which `set carry=5m` took force, the town read 0 at coverage 1, and its 9,000 phones were in the total, without a position.

**Cause.** `ShardScan` took any entry that was heard within the carry and had no standing position for a phone with poor fixes. A silent entry fitted that once the carry grew. It lost its position, and so could not be missed again.

**Fix.** A silent entry stays silent until a report comes.

**Test.** `SilentPhonesTest.aMissingPhoneStaysMissingWhenTheCarryIsRaised`.

**Cost.** None.
