# est-5: under shedding, a named place's phones were scaled up though none had been taken off

**Found by** the `proxies` tester, a model.

**How it showed.** For the first two minutes of an overload that took 30% of the phones, a place of 5,000 read 16,800 (16,100 to 17,500), for good.

**Cause.** The scan drops a shed phone from the table. `Visits` took that for silence, which a phone at rest outlasts by four carries. The gateway then divided the whole count by the share taken.

**Fix.** `Visits` is told who is shed. Such a phone's visit ends at once, and it is watched on like a silent one. With the next report that is taken it enters at once, with the ration that it got back.

**Test.** `VisitsTest.aShedPhoneIsNotPresentAndIsAgainOnceItIsTaken`.

**Options that lost.** Simply leaving would spend one of six entries at each overload, and then hide the phone for hours. Hiding it from `present` alone breaks `max`, which rests on every
newly present phone being a visit.

**Cost.** A phone that is taken again adds a visit, so the range of a window that holds an overload's end reaches lower. That entry is one more noisy view of its stay; the privacy study has no overload.

**Epochs that were stored before the fix.** Nothing in them tells who was shed, but their rules' version tells that a shed phone at rest stayed for four carries. So `PlaceHour` scales them by the highest share that was taken in that time,
and the range also holds the epoch's own share. It looks no further back than the hour's start, since the hour before may expire while this one's answers must stand; there the range holds no scaling at all.
`PlaceVisitorsTest.shedPhonesThatAnEarlierReleaseStillCountedAreNotScaledUp` and `theyMayBeLeftFromTheHourBefore` failed without it. In the hour of an upgrade, new proxies still write version 2's rules, so an overload's first two minutes read low there, within range.
