# ops-1: `backup` deleted a good hour, and never copied it again

**Found by** the `backup` tester, a model.

**How it showed.** 12:00 was a declared gap. Every server then lost 11:00 to 14:00. The operator declared 13:00 and restored 11:00. The next `backup` exited with 0 and
deleted all of 11:00 from the folder. If it ran between the two steps, that was the only copy.

**Cause.** A gap carries a link to the manifest before it. `ManifestChain.holes` gave the last manifest that the server had, here the end of 10:00. The backup followed that
link over 12:00 and 11:00 alike, and deleted what it had not visited.

**Fix.** `Catalog.manifestBeforeGapAt` is now the only way to a link, for the backup, repair and vouching. Gaps that meet are crossed as one, by the earliest's link. A hole
can only start after a manifest or after a gap, so that is the only case in which the link could be wrong.

- Refusing such a declaration was the other option. It would not mend catalogs that already hold the link, and would make the operator give up 11:00 to declare 13:00.
- The backup's index remembers where each hour's chain went on. An hour that touches a gap is now always followed again, so a folder that has lost the hour gets it back.
- Before it commits, a run also checks that every hour of the earlier backup was visited, has expired or is declared. Otherwise it refuses.

**Tests.** `SpanChainTest.aBackupStepsOverNoHourThatIsNotDeclared` fails without the fix. `CatalogGapsTest.gapsThatMeetAreCrossedByTheEarliestsLink` holds the rule.

**Cost.** Each backup reads the hours with a gap again. No format changes.
