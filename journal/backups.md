# Backing up servers that are running

## The problem

The manual said to copy each storage server's folder while it runs, and its test copied an idle cluster. A review found two losses.
An epoch that is published between two servers' copies leaves a manifest in the backup whose blocks are not there, and every window that
includes it fails for good. And a span's three keepers compact at the same moment, so a copy can miss both the log and the segment on all three.

## Options

| Option | Why not, or why |
|---|---|
| Stop the servers | Right, but no counts are answered meanwhile. |
| Turn a manifest without blocks into a gap | A server that is merely down looks the same, and a closed answer would change. |
| A command that reads history through the servers' calls | A second format to keep for ever, and no incremental copy without more code. |
| Copy again only if rsync saw a file vanish | A compaction between the two passes goes unseen, and leaves segments with epochs that the manifests lack. |
| **All manifests first, then all blocks; again if any file name changed** | With the same names, files have only grown, and a block is stored before its manifest. |

An order that matters does not belong in a manual, so `deploy/backup.sh` does it. A first backup that takes hours always sees names
change, but its second try copies only the difference.
