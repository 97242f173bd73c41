# Dropping outlines from the catalog

**The problem.** Every zoning, scale and exclusion stayed in the catalog for ever, and [four detailed zonings filled it](bug-core-67-the-catalog-fills-for-good.md).
They could not simply be deleted. Each manifest's stamp is a digest of all outlines up to its epoch, and a catalog that does not fit the newest stamp is taken for a fork.

**The design.** An outline may be replaced by its digest, and from cluster version 8 a stamp is made as if all had been. So dropping one changes no stamp, and `follows` and `backdates` compare by digests.

An outline may go (`OldOutlines`) if it never held: an exclusion that was removed before it began, or a zoning that was replaced before its midnight. It may also go two days after its last epoch has expired.
The proxy works that out from its own ledger, and takes such a change only by itself.

It is done only when a change is short of room. A cluster that is never short never drops anything, and so never meets the two cases below.

| A restore brings back | What happens |
|---|---|
| Epochs that had expired, whose outlines the newer catalog has dropped | The catalog's `outlinesFrom` marks them as expired for gateways and `dump`. They would otherwise lose their `excluded`, or get another day's zones. |
| A manifest from before version 8, whose stamp needs the outlines | It can't be checked, so it fits any catalog that was raised after it (`raisedTo8`) and has dropped some. `restore` still compares the backup's catalog with the newer one, by digests. |

| Option that lost, on paper | Why |
|---|---|
| Move old outlines into sheets | Nothing would be lost, but every reader of the catalog would have to wait for files, the arbiter too. And sheets would grow for ever. |
| Treat a drop as a fork, and keep the stamp | Yesterday's backup would give up today's catalog, with its keys and places. |
| Drop as soon as epochs expire | Every daily backup would be older than the last drop. |
| Keep the old stamp of each earlier slot in the catalog | It takes a digest of up to 4 MB for each slot in which anything changed. |

**Cost.** A stamp hashes each outline by itself, and a catalog that does not fit is tried in both ways. `exclusion list` leaves out a dropped exclusion. The zoning that a cluster was created with is never dropped.
