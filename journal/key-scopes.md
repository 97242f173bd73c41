# A key's scope, and the audit

**Problem.** Tried as a privacy officer would, a transit key watched a place of worship fill from 160 to 539, and listed the whole city's regions. Keys never expired, and creating one left no trace.

## Where the scope is kept

| Option | Result |
|---|---|
| A part of the catalog, by the key's name, that can be edited | Not built. Any catalog from before an edit has the key with its wider scope, so every path that takes an old catalog would need a merge. |
| **A field of the key, that never changes** | Chosen. A catalog has the key with its scope, or has no such key. The cost is that a change needs a new key. |

## Where it is checked

Routes could each check their own fields. But they name ground and time in six ways, and CAMARA widens its period to whole hours after it is read. So the check is on the plan, where every route has
epochs and a clipped area (`ScopeCheck`). The same call notes the window and bounds for the log, so those can't differ from what was counted. `ScopeTest` takes its routes from the gateway's own table, and fails on one that it has no question for.

A remembered answer is planned again before it is served, so it too ages out of a key's history.

## The finest step

The first idea was to refuse a `step` under the limit. On paper that fails in four ways:

1. Two windows of five minutes that start ten seconds apart differ by two epochs.
2. "Now", asked every ten seconds, is the series.
3. So is a forecast of the next five minutes, which starts from the newest epoch.
4. `peak.time` names an epoch.

Refusing every window that is off the steps closes the first, but then `from=-1h` works once in thirty tries. So the key has a clock of its own (`KeyClock`): its newest epoch moves once a step, and windows widen to whole steps, as they do to whole epochs for everyone.
The cost is that such a key's forecast is up to a step old. It still sees each step's peak, and its last epoch through a forecast.

## Cells that jut out

A heat map's cells and CAMARA's geohashes cover what was asked for, so they reach beyond it. With `cell` at 6.4 km, a small box inside the area would count the town around it.
Refusing those means that a key's own rectangle is refused as a `bbox`. So the cells that jut out are dropped, or blanked where the area is no rectangle. Regions can't be cut like that, and a predicted view lists those that come from anywhere, so a limited key gets none.

## Origins

A request with no `Origin` is let in. Refusing it would stop a partner's own server, and no thief, who can send any header.

## The operators' trail

| Option | Result |
|---|---|
| A file on each proxy | Not built. It is lost with the disk, a backup lacks it, and one command would have to merge several. |
| The command writes its line into its proposal | Not built. The trail would hold what the operator says, under the name that it gives. |
| **The proxy adds the line to the catalog** | Chosen. The name is the certificate's, and the words come from comparing the two catalogs. A part that the comparison doesn't know is printed raw, so none can change unseen. |

Calls did not tell a handler who had made them, only the role; `Router.onCaller` does now. The decided catalog now differs from the proposal, which 22 test cases noticed.

The trail rides in every catalog, so it is capped at 768 KiB. A wrong first version refused a revocation in a full catalog, since its line needed room. Now a change that needs no room of its own pushes old lines out instead.
An operator can still flush the trail by 5,000 changes, which then fill it under that operator's name. And whoever holds the authority's key can sign a certificate without any command.

## The log's fields in release 0.7.0

Each gateway logs each request and stream event as a line of JSON, in `data/audit/questions.jsonl`:

- `time`, `path`, `status`, `cost` and `millis` describe the request. After a wrong path or method, `path` is `other` and there is no `question`.
- `key` is the key's name. `client` is the caller's address, or the load balancer's.
- `from`, `to` and `bounds` are the window and the box around its ground, if the request was understood.
- `question` is the first 2,048 bytes. A token request's body is left out, and a CAMARA question is cut before anything that may be a `sink`.
- `unlogged` counts the key's other requests that have no line. Refused requests get five lines a second for each key, and five for all unknown callers. One more line counts the rest.

The gateway keeps eight files of 32 MiB, and a busy key pushes out only its own lines, which its oldest line then counts. To keep more, use a log shipper.
A crash can lose the last second's lines. A full disk loses lines, not answers, and `throng status` says so. They are counted in `unlogged` once there is room.
