# est-20: after a long overload, a place with a `min_stay` read 30% of its crowd

**Found by** the `t-clients` tester, a model.

**How it showed.** 3,000 people sat in a place with a `min_stay` of two minutes. After 170 s of shedding it read 915 (864 to 950), at a coverage of 1.

**Cause.** A shed epoch counted as silence, so after four carries the stay was forgotten and had to be proved again. The gateway scaled only by the epoch's own share.

**Fix.** Being shed is no silence, and adds nothing to a stay either. Phones that came while they were shed do have to prove their stay, so for a `min_stay` and a minute the range holds the lowest share that was taken (`PlaceHour.kept`).

**Tests.** `VisitsTest.aLongOverloadNeitherEndsAStayNorProvesOne` and `PlaceVisitorsTest.thoseWhoCameInAnOverloadMayHaveYetToProveTheirStay`.

**Across hours.** At first the range looked back only to the hour's start, since the hour before may expire first, and a closed answer must not change then. So it missed a crowd that came during an overload or
[an outage](bug-est-27-a-fault-ends-stays.md) in the hour before. `StoredEpochReader` now gives `ProvedStays` the summaries from a `min_stay`, a minute and four carries before the window, and the window expires with the hour that holds them.
Tests: `PlaceVisitorsTest.theOverloadMayHaveEndedWithTheHourBefore`, and `UnprovedStaysTest`.

| Option that lost | Why |
|---|---|
| Doing without the hour once it has expired | A closed answer would change |
| No estimate for the first `min_stay` of every hour | It is kept only for a window that is too long for the retention to hold both |
| Expiring an hour later | Data would outlast its retention by up to a day |

**Cost.** A shed phone stays in the proxies' memory of a place until the overload ends. One that left and came back meanwhile needs no new `min_stay`.
A window that starts early in the oldest hour gets 410 sooner than its retention says, by at most the `min_stay`, a minute and four carries. If the manifests of that time are lost, it fails until they are declared a gap.
