# ops-72: a restarted proxy times the decisions that it only replays

**Found** by a tester, which is a model, on separate machines with 0.7.0. `throng_epoch_phase_seconds` showed `decided` after hundreds of seconds. **Fixed.**

**Cause.** The holder notes the phase whenever the ledger's state moves, also while the log is replayed.

**Fix.** A proxy times no phase of an epoch that ended before it started.

**Test.** `EpochPhasesTest.aDecisionThatIsReplayedIsNotTimed` was marked.
