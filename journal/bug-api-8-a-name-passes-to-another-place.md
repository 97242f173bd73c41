# api-8: a place's name passed to another place

**Found by** a model tester, while 0.6.0 was made.

**How it showed.** "Market", with the id 2, was retired and added 2 km away, from an export whose row id was taken. A closed window that was asked for by name went from 1,231 to 299, and a watch stayed `above` for good.

**Cause.** A place whose id is taken gets its name as its id. Only counted places' names were checked for that, and an id is looked up before a name.

**Fix.** A place whose id can't be used is one with no id, and so redraws its retired namesake. Any other place is refused a name as its id if another has ever had that name.

**Tests.** `aMovedPlaceWhoseNewIdIsTakenKeepsItsOldOne` and `aPlacesFormerNameNeverBecomesAnothersId` failed first.

That fix let the first of two namesakes win over the one on the same ground, as another model tester showed. Neighbours in a renumbered file had always swapped ids so.
Name and ground now come before id and ground, and a shared wall is no shared ground. `namesakesAndNeighboursKeepTheIdsOfTheirOwnGround` failed first.

**Cost.** A new place that takes a renamed one's former name needs an id.
