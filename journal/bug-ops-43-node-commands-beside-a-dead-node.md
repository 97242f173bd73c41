# ops-43: `node drain` and `node remove` overlooked a dead node

**Found by** a model tester.

**How it showed.** `node drain` gave the vote to a dead proxy, and waited for it. `node remove` took a storage server out beside a dead one, with no `--force`.

**Cause.** `drain` chose voters without asking who answers. `remove` asked about the peers only if the leaving node was dead too.

**Fix.** `drain` and `resume` give no vote to a silent proxy. If no other can take it, the votes stay, as in a cluster of three. `remove` always asks about the peers first.

**Test.** `NodeChangesTest`.

**Cost.** More removals need `--force`. The refusal takes 5 s, so that one slow answer is not taken for a death.

**Still open.** With the tester's script, under load, the votes now stay, but `drain` had still not returned after 45 s. That was one run, on busy cores.
A proxy is drained once it neither leads nor holds reports. A second run, on quiet cores, had not returned after 100 s, and another proxy led. By reading, the draining proxy keeps the tables whose next holder is the dead one, since no other copies them. `DrainTest.evenBesideADeadProxy` is marked.

`node add` still chooses voters without asking who answers, as a model tester found. A fifth proxy raises the votes to five, so a dead fourth gets one, and the ledger "has yet to move its votes".
`NodeChangesTest.addingGivesNoVoteToADeadProxy` shows it, and is expected to fail. No fix was tried: an operator may add two proxies before starting either,
and if the votes stayed at three, nothing would raise them once both ran.
