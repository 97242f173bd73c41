# Backing up servers that are running

## The problem

The first manual said to copy each storage server's folder while it runs. An epoch that is published between two servers' copies then leaves
a manifest without its blocks, and a span's three keepers compact at the same moment, so a copy can miss both the log and the segment.

0.3.0 answered with `backup.sh`: rsync all manifests, then all blocks, and again if any file name changed. The order was right, but the script could
not tell what it had copied. Given the wrong folder it exited with 0, two such runs rotated both good backups away, and one dead server stopped it. Its
test had checked the order of copying, with files that meant nothing. We had turned down a command because it seemed to need a second format and much
code to be incremental. That was a wrong guess: the chain of manifests already says what a whole backup is, and the formats are storage's own.

## Options

| Option | Why not, or why |
|---|---|
| Make the script check that a folder looks like storage | It still can't tell an old or foreign disk from a good one, and keeps three copies. |
| Fetch every block, into logs | Each server would decode and encode all its history, and a restore compact it again. Kept for open hours, and for segments over a call's 8 MiB. |
| Rotate `latest` and `previous` | Rotation is what erased good backups. |
| Restore by writing each server's `data/` | The operator would need every machine's disk, and could not mend a cluster that runs. |
| **Follow the chain back from the signed manifest; take whole segments; commit by replacing one index** | Nothing is believed until a manifest names it, so a failed run leaves only files that are ignored or reused. Nothing is deleted before the commit. |

A run must meet the earlier backup's newest manifest in the chain before it may touch that hour. That one rule refuses an emptied cluster, an older one, and one
that was restored and went another way. Signatures alone would pass all three, since the keys are the same.

Reading the whole backup on every run would make each cost as much as the first, and never reading it would hide rot. So the index notes each hour's file sizes and
times, and an hour is read again when those change, or after a week.

## Restoring

A restore is repair from another source: the signed manifest first, then the chain, then blocks, each checked by the server. So an operator can put nothing in storage that
the proxies did not sign, and the existing rules for a ledger that is behind storage keep P4 and P6.

| Case | What we did |
|---|---|
| Proxies already run on empty disks, under the feed clock | They ask storage only at a start or an election, so `restore` tells them to ask again. |
| The same under the wall clock | Within an epoch they publish a first manifest, which says that all before it is a gap. Joining the two would change closed answers, so it is refused. |
| A key was revoked after the backup, and the nodes' settings are older | Storage takes only signed catalogs, and revoking again after the start would leave a window. So an operator's folder keeps the newest signed catalog that it has seen. |

## Measured

92 days with one epoch of 40 phones in each hour, so 37,500 files and almost no bytes, on four storage servers. The machine was shared and overloaded; one run each, and two of the second.

| | Time |
|---|---|
| First backup | 57 s |
| With nothing new, the JVM's start included | 3.5 and 6.9 s |
| `--verify` | 7.7 s |
| Restore to empty disks | 268 s |

A history of full-sized segments was not measured. There, decoding each block to check it should take most of the time, once for a backup and four times for a restore.

## Which changes a restore keeps

A storage server that kept its disk may hold later epochs than the backup. Start it before the proxies, or before `reopen`, and the cluster goes on from
those; what it lacks of them shows in `throng gap list`. If it returns later, it gives them up. Its later changes to nodes, keys, places and settings are taken only if the cluster has made none since, and has closed no epoch that they would alter; its revocations always are.
So it is with a `settings.json` from before the restore. If the ledger is lost again and storage can't show which places and settings are the live ones, the proxies wait, and `status` says what to do.

Nodes, keys, places and revocations are the newest
that the backup, the cluster or the operator's folder has, so restore from the folder that made the last change. A folder's changes are left out if the backup's epochs were made without them, as after an earlier restore. So they are if the cluster went on to revoke something without them, which the folder notes in `catalog.rival`; then only proxies whose settings have them bring them back. In a restore, never put a proxy's `data/` back:
the empty ledger is how a cluster knows that it was restored.
