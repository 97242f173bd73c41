# ops-72: a restarted proxy times the decisions that it only replays

**Found** by a tester, which is a model, on separate machines with 0.7.0. `throng_epoch_phase_seconds` showed `decided` after hundreds of seconds.

**Cause.** The holder notes the phase whenever the ledger's state moves, also while the log is replayed.

**Open.** No fix was tried. The next live epoch replaces the value.

**Test.** `EpochPhasesTest.aDecisionThatIsReplayedIsNotTimed`, marked.
