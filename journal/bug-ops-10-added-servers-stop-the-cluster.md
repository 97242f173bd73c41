# ops-10: four `node add storage` stopped publishing, and could not be undone

**Found by** the `nodes` tester, a model.

**How it showed.** Four servers were added to four, to be copied to their hosts afterwards. Each command exited 0, publishing stopped, and `node remove --force` was refused until a new one ran.

**Cause.** A server counts toward the majority from the moment it is in the catalog, and `add` did not ask how many run.

**Fix.** `add` is refused if enough of the role's nodes answer now and too few would with the new one. The message names those to start or remove. The same holds for a fifth proxy,
which brings two more votes. The check is part of the catalog's edit, so it is made again if another `add` comes first. A cluster that already has too few may add one as a replacement, unless that raises the majority.

At first it always might. On an overloaded machine the tester's script then got its fourth `add` through. By the code, that takes only one running server that answers late
(`TopologyRulesTest.noServerIsAddedThatRaisesTheMajorityOutOfReach`).

**Tests.** `AdminClientTest.noServerIsAddedWhoseAbsenceWouldStopTheCluster` and `aServerCanBeAddedWhileTooFewRun`.

**Cost.** With two of five servers dead, one must be removed before a replacement is added.
