# ops-25: an interrupted `node add` left a node that could never start

**Found by** reading, from the testers' list of what had never been tried.

**Cause.** The command changes the catalog, and then writes the node's folder. Cut short between the two, it left a silent node. Run again, it refused the name, or added a second node.

**Fix.** If the catalog has a node that fits the arguments, has no folder and does not answer, `add` writes its folder.

**Not chosen.** Writing the folder first: its settings would hold a catalog that was never decided.

**Test.** `AdminClientTest.anAddThatWasCutShortIsFinishedByRunningItAgain`. `OperatorRunIT` interrupts commands at random.
