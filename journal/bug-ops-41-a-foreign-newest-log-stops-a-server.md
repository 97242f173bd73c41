# ops-41: Another cluster's newest manifest log stops a storage server

**Found by** `chaos` seed 9109. **Fixed.**

The fault `foreign-files` put another cluster's log in place of a server's newest, and left its own catalog. `LocalStore` checks the newest manifest's signature, took the whole folder for another cluster's, and refused to start.
No answer was wrong, and nothing was lost. But the checker expects a server to set foreign files aside and go on, as it does for older hours.

**Fix.** A folder already stated whose it is: its catalog is signed. That now decides. A log whose newest signature is not the cluster's goes to the quarantine, and keeps only the records that the cluster did sign.
A folder with no catalog is refused if all its signed manifests are another cluster's. The check now comes before the chain is built, which could delete files. It costs one signature for each log.

A new file with the cluster's name was not built: older folders would lack it, and need this rule anyway.

`DamageTest.theDataOfAnotherClusterIsRefused` had built the very folder of this bug, and expected the refusal. It now has a foreign catalog, or none, and also checks that the log is kept. Its old folder is a new test, which expects the server to heal.
