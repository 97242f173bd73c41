# ops-45: giving a cluster a country voided its backups

**Found by** a model tester, who followed the changelog.

**How it showed.** After `country` was added to every `settings.json`, `restore` and `backup` said that the parameters differ. A cluster that 0.5.0 had made did not start.

**Cause.** The step worked only where the record of parameters had no such field, as in 0.4.0. 0.5.0 records an empty one.

**Fix.** No stored byte depends on the country, so a backup is not held to it. A node that has recorded none takes one, and records it once another node agrees.
Links still compare it, so one phone can't get two hashes.

**Test.** `ParameterCheckTest.aClusterWithNoCountryCanBeGivenOneButNotAnother`. The backup's part was checked with the tester's script only.

**Cost.** None.
