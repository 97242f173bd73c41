# What cluster version 8 adds

No envelope changes its version. Nothing here is written or sent before `upgrade finish`, unless it says so.

## Stored

- To the catalog, `lostSheets`: the [sheets of places that were given up](bug-core-69-a-lost-sheet-stops-counting.md).
- To the catalog, `outlinesFrom`, `raisedTo8`, and `dropped` in an exclusion, a change to flows and a scale. A manifest's stamp goes by [the digests of those outlines](dropping-old-outlines.md).
- To a change to flows, `toggled`, the flow places that differ, and `droppedPlaces`.
- A revoked key has no scope but its origins.
- To the audit trail, at any version, a line that gives [the first time of a kind of id that is handed on](bug-leak-45-a-restore-loses-the-kind-of-id.md).
- To a backup, at any version, the folder `places-copy/`.
- To manifests, estimator 4; and tag 16, [doubted completeness](bug-cover-132-a-doubt-has-no-size.md), in place of tag 14 when some patch has a doubt with a size. Its state may be `complete`.
- To the ledger, `version` in a decision: the cluster version of its scan; and the kinds `NOTED` and [`SLIGHT`](bug-cover-143-a-slight-lack-is-kept-nowhere.md) of a town that is short.
- To the ledger, a source's `bornMillis` and a sender's `walkedOut`, which [tell a neighbour from an heir](bug-cover-135-phones-that-walk-out-pass-for-a-handover.md).
- To the ledger, a source's senders and a decision's doubts as [packed bytes](bug-core-64-many-parts-stop-the-counting.md).

## Sent

- A count may end with how long its caller waits.
- Storage servers read sheets from each other, at any version. A server of 0.7.0 refuses that, and the next is asked.
- Call 68, the digests of segments, [is gone](bug-core-71-repair-copies-unchecked.md).
- Between proxies: `warming` in an inventory, at any version; `version` in a scan's terms; a row's word for a shared point; flows' trails in a table's image, and sightings in the journal of visits; `blind` in a day's legs; call 161, `peers-opt-outs`.
- From feeds: call 108, `submit-screened`; `optOuts` in a heartbeat, at any version; `pages` in a feed's progress.
