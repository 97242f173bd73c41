# What "all is well" means, and errors that pass

## The problem

In 0.3.0 a server reported a shortage only after a span's turn of repair had found one. A change of servers queued every span
for a turn and reported nothing meanwhile. An operator who waited for "All is well" between removals lost about 190 segments.

The same run on 200 small hours, 3,184 segments and 7 servers: kill a server, `node remove` it, and wait for "All is well".

| | 0.3.0: seconds | Segments with two copies | With the rule below: seconds | With two copies |
|---|---|---|---|---|
| First removal | 4 | 557 | 10 | 0 |
| Second | 6 | 634 | 11 | 0 |
| Third | 5 | 1,134 | 12 | 0 |

Each is one run on a busy machine.

## Unknown is not well

Whatever could make a span short marks it as unchecked in the same step of the loop: a manifest, a lost file, a change of servers,
a new absence. Checking is apart from repair, and reads only the manifests and the list of files.

| Option | Why not |
|---|---|
| Unchecked until the span's turn | Every epoch marks its span, so a working cluster would be unwell for up to 2 s in 10. A server checks up to 32 spans on the spot when it is asked. |
| Check everything when asked | 92 days are 35,000 rankings, on the loop, for each scrape. |
| Mark on every new catalog | Making a key would make a long history unwell for seconds. Only a change that can add to the share marks. |
| `status` counts the copies itself | It would fetch every server's list of files each time, and the metrics would still be wrong. |

A server can't know of a catalog or an epoch that it has missed, so `status` compares the servers. It first asks a lagging one again
for 2 s, since an epoch may have been on its way to all of them.

Damage inside a file that nothing has read stays unknown. Calling that unwell would mean nine hours of it after each start.

## No error is final

Running out of descriptors made a server forget each file of manifests that it tried to open, to fetch it from peers that had done
the same. Three more places remembered an error for good, or nearly: a segment or log record that met a read error, a file that was
away for a moment, and the scrubber's "can't open", which stayed for up to two passes.

Telling passing errors from lasting ones by their kind can't work, since a missing file or an `EIO` may be either. So a file that fails
is still set aside at once, which starts the repair, and is read again until it is good or replaced. Keeping it in use was the other
option. But a span whose manifests read as empty looks like an hour of gaps, so every caller would have had to fail instead, `status`
among them.

Files that can't be opened are tried every 2 s, and others every 30 s. A log with a bad sector loses its later records at each try and
fetches them again, which at 2 s would fill the disk.

Not covered: a read error in a log of manifests during a start. That server fetches them from its peers, so it matters only if all meet it at once.

## A deleted folder

| Option | Why not |
|---|---|
| Exit, and let a supervisor restart it | `up` has no supervisor. |
| Start the service again within the process | `rm -r` may still be running, so files would go missing under the new one too. It also forgets the notice and the newest manifest. |
| Watch one marker file | It misses `rm *.segment`. |
| List the folder every round | 28,000 names every 2 s, and `status` would still be wrong in between. |

The server notes the folder's time of change after each change of its own. Any other value is someone else's doing, and costs one `stat` to
see, so `status` is unwell from the first moment. A listing every 30 s catches what coincides with the server's own writes. Each file that
is missing then goes through the scrubber's ordinary check, so there is no second way to lose a file. On the run above a deleted folder was
full again after 15 s; 0.3.0 never made it again.
