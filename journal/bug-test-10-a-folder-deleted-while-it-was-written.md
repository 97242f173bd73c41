# test-10: a test deleted a folder while its node wrote in it

**Found by** CI, once, in `LostDataIT`: "failed to delete one or more files".

**Cause.** The test deleted a running server's data file by file. The server does what the test then checks: it puts back its lock and fetches its files again. If it was quick, the folder was not empty when the test came to remove it.

**Fix.** The fault was the test's. The folder is moved away in one step and then deleted, as the fault run already did. `LedgerDamageTest` had the same race. No assertion changed.

That class had also failed once on a starved machine, in `aDiskThatFailsStopsTheMemberUntilItWorksAgain`. From reading, its one entry of 8 MB was appended twice, which makes a snapshot due. It now appends the same 8 MB in four parts.

**Cost.** None.
