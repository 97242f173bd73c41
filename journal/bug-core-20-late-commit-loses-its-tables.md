# core-20: an epoch that committed late had lost its reports and tables

**Found by** the second `record` tester, a model, while the leader's disk was slow.

**How it showed.** An epoch was stored, but all of its verdicts were `unknown`, and the next epoch lacked 208 of 14,865 phones whose acknowledged reports still stood. No proxy had died.

**Cause.** Holders dropped an epoch's parcels and scans 15 s after the last moment at which a sealer could ask for it. But a release that had been asked for in time could still be in the ledger's log, and commit later.
No proxy could then make its tables or give its verdicts, and each let go of its old tables for the new ones' sake.

**Fix.** Epochs are sealed in order, so the release that may be waiting is of the oldest epoch that is held. That one now stays until the ledger has passed it (`ReportHolder.expireThrough`). Later ones expire as before.

**An option that lost.** Keeping every epoch that was tallied would keep a set of tables for each, for as long as the ledger is stuck.

**Test.** `LateCommitTest` stops the ledger at twenty moments of sealing, for 86 s. Four of those epochs were stored with `unknown` verdicts before.

**Cost.** One more epoch in memory while the ledger is down.
