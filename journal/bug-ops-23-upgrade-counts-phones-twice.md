# ops-23: the documented upgrade counted phones twice

**Found by** the `operator3` tester, a model.

**How it showed.** 1,000 phones named like `+15550100` read 2,000 for a whole `carry` after their feed was restarted, as the guide's step 5 said.

**Cause.** The usual spellings of a number or UUID are now one phone, so most have a new hash. The proxies carried the old hash beside the new.

**Fix.** The guide stops the old feeds with the proxies, which forget every phone, and starts only new feeds afterwards. Proxies see only hashes, so they can't join the two.

**Test.** None in the build, which has no older feed to run.

**Cost.** An operator who keeps an old feed running through the upgrade must leave a `carry` between it and its successor.
