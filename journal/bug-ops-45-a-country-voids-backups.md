# ops-45: giving a cluster a country voided its backups

**Found by** a model tester, who followed the changelog.

**How it showed.** After `country` was added to every `settings.json`, `restore` and `backup` said that the parameters differ. A cluster that 0.5.0 had made did not start.

**Cause.** The step worked only where the record of parameters had no such field, as in 0.4.0. 0.5.0 records an empty one.

**Fix.** A node or a backup that has recorded no country takes one. The node records it once another agrees, and the backup at its next run. After that it can't be lost or changed.
Links still compare it, so one phone can't get two hashes.

**Test.** `ParameterCheckTest.aClusterWithNoCountryCanBeGivenOneButNotAnother`. `BackupCountryTest` holds the backup's part.

**Cost.** None.

**The first fix went too far.** It never compared a backup's country, since no stored byte depends on it. A model tester restored from a copy of the cluster's folder that was older than the country.
Nothing said so, and 10 excluded, 10 duplicate and 10 counted reports became 30 counted. Nodes and backups now share one rule, `ParameterCheck.forbiddenChange`.

If the backup and the copy are both older than the country, nothing at hand names it, and the operator must give it again.
