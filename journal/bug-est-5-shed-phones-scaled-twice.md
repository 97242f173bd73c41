# est-5: under shedding, a named place's phones were scaled up though none had been taken off

**Found by** the `proxies` tester, a model.

**How it showed.** For the first two minutes of an overload that took 30% of the phones, a place of 5,000 read 16,800 (16,100 to 17,500), for good.

**Cause.** The scan drops a shed phone from the table. `Visits` took that for silence, which a phone at rest outlasts by four carries. The gateway then divided the whole count by the share taken.

**Fix.** `Visits` is told who is shed. Such a phone's visit ends at once, and it is watched on like a silent one. With the next report that is taken it enters at once, with the ration that it got back.

**Test.** `VisitsTest.aShedPhoneIsNotPresentAndIsAgainOnceItIsTaken`.

**Options that lost.** Simply leaving would spend one of six entries at each overload, and then hide the phone for hours. Hiding it from `present` alone breaks `max`, which rests on every
newly present phone being a visit.

**Cost.** A phone that is taken again adds a visit, so the range of a window that holds an overload's end reaches lower. That entry is one more noisy view of its stay; the privacy study has no overload.
Epochs that were stored before the fix keep their high estimate, since nothing in them tells who was shed. A phone that is shed for over four carries needs a new `min_stay`.
