# ops-43: `node drain` and `node remove` overlooked a dead node

**Found by** a model tester.

**How it showed.** `node drain` gave the vote to a dead proxy, and waited for it. `node remove` took a storage server out beside a dead one, with no `--force`.

**Cause.** `drain` chose voters without asking who answers. `remove` asked about the peers only if the leaving node was dead too.

**Fix.** `drain` and `resume` give no vote to a silent proxy. If no other can take it, the votes stay, as in a cluster of three. `remove` always asks about the peers first.

**Test.** `NodeChangesTest`.

**Cost.** More removals need `--force`. The refusal takes 5 s, so that one slow answer is not taken for a death.

## Two more causes

`drain` still never returned: it was waited for 100 s. A proxy copied only the tables that feeds send it while all are up, so nobody took those whose next holder was dead.
The next proxy that is up now copies a draining holder's table (`DrainTest.evenBesideADeadProxy`).

A model tester found that a fifth proxy raised the votes to five, and so gave one to a dead fourth. `add`, `drain` and `resume` now share `CatalogDraft.chooseVoters`.
An operator may add two proxies before starting either, so `status` raises the votes once all are ready (`NodeChangesTest`). Until it is run, three vote.
