# core-81: after a thin link, the next epoch waited for tables that were copied one at a time

**Found by** a tester, which is a model, with 120 million phones on nine machines. **It is fixed in virtual time, and was not run again at that size.**

**How it showed.** The leader's machine was limited to 200 Mbit/s, twice. That epoch was in time. The next took 7.3 and 8.7 s, of the 5 that there are, and the log named a wait for 8 or 9 tables.

**Cause.** The thin proxy can't take its parcels, so others replace it as the standby of its 28 shards. The next epoch [waits until they have the tables](bug-core-51-acknowledged-with-one-holder.md).
They can't rebuild them in time, since the old tables are behind the thin link, so they copy the new ones from the talliers. Each did so one table at a time, and a table is dozens of calls in a row.
With about five tables each, the run's times suggest 2 s a table, on machines that were mostly idle. That figure is inferred.
[core-61's hedge](bug-core-61-an-epoch-waits-for-a-starved-standby.md) did not help: it begins only at the close, and its copies queued behind each proxy's own.

**The fix.** A proxy copies up to eight tables at once, if an epoch will wait for them: those that it is rebuilding, and those that a sealer asks for. They don't queue behind any other copy.
It starts another only if its memory has room for all that are on their way. The wait itself is as it was, so all that is acknowledged still has two holders. A proxy that returns still copies one at a time.

It also uncovered [core-88](bug-core-88-the-last-call-gave-up-a-table-at-hand.md).

**Test.** `ThinHolderTest`: nine proxies, one with a third of the links that it needs, and 2 s for each table. The next epoch's verdicts took 14.4 to 14.6 s, with no time for any work. They now take 11.5 s.

**A wrong model.** Making every link so thin that a table took 2 s made every later epoch late too, since a small table is one call that blocks its link. The real copy is slow for its round trips, and not for its bytes.

## Options that lost

| Option | Why |
|---|---|
| Ask for several parts of one table at once | A part's length is known only once the one before has come, and making and reading the image would still go in turn |
| Seal without waiting | One more fault would then lose acknowledged phones |

**Cost.** For a few seconds, up to eight tables' images on a proxy, and as many megabytes ahead of its other calls. Both ends' memory is accounted for.

**What is left.** The links still bound it: five tables of a million phones need a second or two at that run's rates. Where one proxy takes over all of another's shards, as with three or four proxies, that is many more tables.
