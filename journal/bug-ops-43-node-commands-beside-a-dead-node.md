# ops-43: `node drain` and `node remove` overlooked a dead node

**Found by** a model tester.

**How it showed.** `node drain` gave the vote to a dead proxy, and waited for it. `node remove` took a storage server out beside a dead one, with no `--force`.

**Cause.** `drain` chose voters without asking who answers. `remove` asked about the peers only if the leaving node was dead too.

**Fix.** `drain` and `resume` give no vote to a silent proxy. If no other can take it, the votes stay, as in a cluster of three. `remove` always asks about the peers first.

**Test.** `NodeChangesTest`.

**Cost.** More removals need `--force`. The refusal takes 5 s, so that one slow answer is not taken for a death.

**Still open.** With the tester's script, under load, the votes now stay, but `drain` had still not returned after 45 s. That was one run, on busy cores.
A proxy is drained once it neither leads nor holds reports. Which of those was lacking was not traced, and no test shows it.
