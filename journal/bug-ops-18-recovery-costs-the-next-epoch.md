# ops-18: under the feed clock, a recovery made a gap of the next epoch that was fed

**Found by** the `operator` tester, a model.

**How it showed.** After `node recover`, the first epoch of the next file was a gap for good. Its rows got `unavailable`, and `feed` exited with 1.

**Cause.** The ledger takes only a gap as its first decision after a recovery, and `Sealer` makes that of whatever has closed when time next moves.

**Fix.** Only epochs with a notice can have left. If storage has no notice beyond the last published epoch, a new entry, `NothingLost`, ends the recovery without a gap. It is part of version 3 of the ledger's entries.

If storage does have a later notice, the gap is made at once, and ends with that notice.

**Test.** `LostHistoryTest.aRecoveryCostsNoEpochThatIsFedAfterIt` and `aRecoveryMakesAGapOfOnlyTheEpochsThatMayHaveLeft`.
