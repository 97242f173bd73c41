# cover-17: running another town's feed again made a dead feed's town read 0 at coverage 1

**Found by** the `t-record` tester, a model.

**How it showed.** The east's feed died, and the proxies restarted, so coverage was null. The west's feed was closed and run again. The east then read 0 of 8,300 at coverage 1.

**Cause.** The wait for forgotten phones ends when new sources have as many. The west's new run was such a source, and its closed run was owed nothing.

**Fix.** New sources first make up for the forgotten phones of those that have closed.

**Test.** `OtherRunsCoverageTest.anotherTownsNextRunDoesNotStandForADeadFeed`.

**Cost.** If one feed dies and another closes for good around a loss of tables, coverage is null for up to an hour, even once the first is back as a new source. Sources are matched by size alone, so a new feed of other phones can still end the wait.
