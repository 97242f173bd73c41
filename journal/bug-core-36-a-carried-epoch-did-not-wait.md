# core-36: an epoch without reports did not wait for the last holder of a table

**Found by** a model that read `Sealer`. It was shown in virtual time only.

**How it showed.** One proxy restarted while another was paused for 2.5 s, as an epoch between two batches closed. The epoch became a gap, though the paused proxy had the tables.

**Cause.** The sealer waited for a table's silent holder only if the epoch had reports.

**Fix.** It also waits if the epoch would be [carried](bug-core-19-batches-leave-gaps.md).

**Test.** `CarryTest.anEpochWithoutReportsWaitsForTheLastHolderOfATable`.

**Cost.** If that holder is dead, the gap is decided 3 s later.
