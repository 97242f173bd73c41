# est-20: after a long overload, a place with a `min_stay` read 30% of its crowd

**Partly fixed.** **Found by** the `t-clients` tester, a model.

**How it showed.** 3,000 people sat in a place with a `min_stay` of two minutes. After 170 s of shedding it read 915 (864 to 950), at a coverage of 1.

**Cause.** A shed epoch counted as silence, so after four carries the stay was forgotten and had to be proved again. The gateway scaled only by the epoch's own share.

**Fix.** Being shed is no silence, and adds nothing to a stay either. Phones that came while they were shed do have to prove their stay, so for a `min_stay` and a minute the range holds the lowest share that was taken (`PlaceHour.kept`).

**Tests.** `VisitsTest.aLongOverloadNeitherEndsAStayNorProvesOne` and `PlaceVisitorsTest.thoseWhoCameInAnOverloadMayHaveYetToProveTheirStay`.

**What is left.** The range looks back only to the hour's start. The hour before may expire first, and a closed answer must not change then. So it misses a crowd that came during an overload in the hour before, until that has stayed long enough.
`PlaceVisitorsTest.theOverloadMayHaveEndedWithTheHourBefore` is expected to fail.

So it is after [an outage](bug-est-27-a-fault-ends-stays.md).

**Cost.** A shed phone stays in the proxies' memory of a place until the overload ends. One that left and came back meanwhile needs no new `min_stay`.
