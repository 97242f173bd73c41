# ops-57: a full catalog refused revocations

**Found by** a model tester. Release 0.5.0 has it too.

**How it showed.** Places within the documented limit left under 100 bytes. `cert revoke` then said "draw places with fewer points". A new source pushed the catalog over 4 MiB, storage refused it,
and `key revoke`, `set`, `exclusion add` and `node remove` all failed. No command made room.

**Cause.** One limit served every change and storage alike, and sources enter with no check.

**Fix.** From version 6, only new places are held to 4 MiB. Other changes have 256 KiB more, those of up to 128 bytes have as much again, and one that adds nothing always fits.
The audit trail does not count against those. Storage takes 5.5 MiB, which holds all of that and every source. `upgrade finish` may use the reserve, so a full cluster of 0.5.0 has a way out.

**An option that lost, on paper.** Dropping old lines of the trail makes room only while there are some, and proxies merge them back from the catalogs that they have seen.

**Test.** `AuditTrailTest.aCatalogThatPlacesHaveFilledStillTakesEveryOtherChange`.

**Cost.** A proxy takes a reply of 6.5 MiB from storage, up from 5. Retired places still never leave the catalog.
