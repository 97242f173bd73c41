# core-8: a server whose history filled its disk never expired any of it

**Found by** the `storage` tester, a model.

**How it showed.** After the disk filled, the retention was shortened and time went on. The other servers deleted every expired hour. This one kept 39, with no byte free, also after a restart.

**Cause.** The expiry mark came from the newest manifest on the disk, which a full disk never takes. And a restarted server expired nothing until it had caught up, which also needs a write.

**Fix.** A manifest's mark counts as soon as its signature is checked and it fits the chain, written or not. A server whose disk has failed expires without waiting to catch up.
The hour of its own newest manifest always stays, so that it can still tell which history it holds.

**When all disks were full,** nothing was published, so the mark stood still. Now the leader goes on deciding: once eight releases wait, it makes one gap a minute of epochs that are lost anyway (`Backlog`).
It sends the newest decided mark to storage every 20 s, in a call that writes nothing, and only a server that can't write heeds it. The manifests that follow carry the same mark.

That stops after 64 gaps, which expire an hour, so that the ledger stays bounded. If that hour held nothing, a shorter `retention` still moves the mark.

**Options that lost.** A reserve file to give up: it buys some epochs, and a shorter retention takes up to two hours. A mark from the publisher's own clock: later manifests would have a lower one, and the deleted hours would pass for lost.

**Tests.** `FullDiskTest`, with and without a restart; `FullStorageTest` and `BacklogTest`, of the proxies. On real processes, four full servers deleted an hour about two minutes after its time, and publishing went on.

**Cost.** Until publishing goes on, a question about such an hour gets 503, and not 410. After a long outage up to 64 more manifests are published first.

## Under the feed clock

**Cause.** No epoch of a replay is ever overdue, so there was no gap to carry a mark. And a shorter retention waited for an hour that the replay could not reach.

**Fix.** A server's answer to the call that writes nothing now says whether it is full. The leader then seals one more epoch, past the eight, whenever its mark would free an hour (`ExpiryMark.forRoom`).
That mark follows the feeds for at most an hour past the last decision, and takes a shorter retention at once.

**Options that lost.** Gaps would cost a replay its rows. A mark with no decision behind it could be above later manifests' marks.

**Tests.** `FullStorageInAReplayTest`. On real processes whose syncs failed, four servers deleted two of their three hours 80 s after `set retention=1h`, and `status --check` passed once they had room.

## When no epoch is left to seal

**Cause.** The mark needed an epoch to ride on. A stalled `feed` ends none for about 90 s, and then gives the rows that it waited for `unknown`.

**Fix.** From version 7, the leader then decides the mark alone, as the ledger's entry `Expired`. No later release has a lower one, even if the retention is raised again.
A ledger that goes on from storage's manifest forgets it, as it does the marks of the releases that it drops.

**The option that lost** was a part of the catalog. A restore or an operator's proposal could then set the mark.

**Test.** `andSoItDoesWhenNoEpochIsLeftToSeal`, which also restarts every proxy. It has not been run on real processes. **Cost.** One small entry for each new mark, and only while storage is full.
