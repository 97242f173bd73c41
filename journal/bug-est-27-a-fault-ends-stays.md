# est-27: after a fault, a place with a `min_stay` read half its seated crowd

**Found by** the `t-clients` tester, a model.

**How it showed.** 3,000 people sat in a place, on two feeds, and one feed was silent for over four carries. For a `min_stay` after its return the place read 1,506 (1,425 to 1,596), at a coverage of 1. After two proxies had restarted it read 2,015 (1,911 to 2,126).

**Cause.** A silence ended a proved stay even if it was the source's fault, and a lost shard loses its stays. The gateway allowed for stays that had yet to be proved only after shedding ([est-20](bug-est-20-an-overload-ends-stays.md)).

**Fix.** A phone that the proxies miss because its source is failing keeps its anchor and its proved stay, though it is not present. Its return is rationed as before, or a flapping feed would show each of its phones.
For those who came meanwhile, `ProvedStays` widens the range by the lowest coverage that lasted. For a `min_stay` after lost memory, or a place's start, nothing bounds the shortfall: those epochs have no estimate, and widen that of a longer window.

**Tests.** `SilentPhonesTest.onlyAProvedStayOutlastsAFailureOfItsSource`, and `PlaceVisitorsTest.thoseWhoCameInAnOutageMayHaveYetToProveTheirStay` and `afterLostMemoryNobodyKnowsWhoHasYetToProveTheirStay`.

**Cost.** A place has no estimate for its `min_stay` and a minute after any shard's memory is lost, however few phones that was. One who left and came back during an outage needs no new `min_stay`.
