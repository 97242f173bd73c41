# ops-44: an interrupted `node add` or `node remove` could not be run again

**Found by** two model testers.

**How it showed.** Killed after writing the folder, `add` said that the ports clash. Killed while it waited for copies, `remove` said "there is no node".

**Cause.** Each inferred from the node's folder whether it had finished, and both have a step after their last change to it.

**Fix.** `add` keeps a file, `being-added`, in the folder until it ends. Without one, a second `add` could mean either "finish" or "another".
`remove` of a name that is already revoked does its remaining steps, from any operator's folder.

**Test.** `NodeChangesTest`.

**Cost.** Removing a node twice exits with 0, and so does `node remove` of a revoked client.
