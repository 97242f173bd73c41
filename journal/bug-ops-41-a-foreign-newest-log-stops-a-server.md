# ops-41: Another cluster's newest manifest log stops a storage server

**Found by** `chaos` seed 9109. **Open.**

The fault `foreign-files` put another cluster's log in place of a server's newest, and left its own catalog. `LocalStore` checks the newest manifest's signature, took the whole folder for another cluster's, and refused to start.
No answer was wrong, and nothing was lost. But the checker expects a server to set foreign files aside and go on, as it does for older hours.

`DamageTest.theDataOfAnotherClusterIsRefused` builds nearly the same folder, and expects the refusal. Neither was changed. A folder should state whose it is, so that one file need not stand for all.
