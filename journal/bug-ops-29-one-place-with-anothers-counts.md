# ops-29: after a restore, a place had another's counts

**Found by** the `t-ops` tester, a model.

**How it showed.** A place was added after the backup, and counted. After the restore an empty field was added, and got the same id. Then a server that had kept its disk started, before `reopen`. The cluster took its epochs, and the field had 257 people.

**Cause.** The history and the catalog were chosen apart, and stored counts name a place only by its id.

**Fix.** Places and parameters can't be changed until `reopen`, since later epochs may still come. If the catalog was changed otherwise meanwhile, such as by a revocation, it takes the places and rules that those epochs were made with.

That server also kept a problem until its restart, for having been sent a rival of its catalog's version. The proxies settle that themselves, so it is no longer one.

**Tests.** `ClosedPlacesTest.placesCannotBeChangedWhileAServerMayYetBringLaterEpochs` and `aServerThatBringsLaterEpochsBringsTheirPlaces`; `OldCatalogTest.aRivalOfTheSameVersionLeavesNoProblemOnceALaterOneHasCome`.

**Cost.** `place add`, `place retire` and `set` are refused while the cluster waits for `reopen`.
