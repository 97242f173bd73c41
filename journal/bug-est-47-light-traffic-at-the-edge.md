# est-47: light traffic at a place's edge was not in the range

**Fixed.** **Found by** a reviewer, a model, while checking that the range holds both runs of [est-7's limit](bug-est-7-ranges-that-miss.md#stating-the-edge).

200 people stay at a place. In each of 30 epochs, 60 cars on a road outside have a fix just inside. The mean read 262 (235 to 295). The test makes up the blocks, so no proxy ran.

**Cause.** The count of phones at the edge was blank under about 90, and the gateway took a blank for nobody.

**Fix.** That count is raised to k - 1 and added to a stored number, so it is seldom blank. The range holds the high end of what the note can stand for, blank or not.
While the edge's visits are stated as phones, the range of visitors also holds all of those having come again.

Letting every range reach down by a whole blank would have allowed for about 100 phones, where this allows for about 40.
[leak-22](bug-leak-22-notes-under-k-and-the-minimum-area.md) has the design, and the measured cost of both fixes.

**Tests.** `PlaceVisitorsTest.theRangeOfThosePresentAllowsForLightTraffic` and `carsThatStrayedInEarlierMayBeStraysAgain`.
