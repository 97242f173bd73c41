# Version 5: formats that grow by parts

**The problem.** The manifest had reached its fourth version and the ledger its third, each for one new fact. The writer chose the lowest version that could hold an epoch, and asked its peers whether they were older.
Ledger entries were packed by hand, in 226 lines for a decision and 288 for coverage. And several designs needed a new fact at once: named sources, the catalog's digest, the estimator's version, a time zone.

## The choice

One more version, in which a new fact is a part that may be absent.

| Format | A part is | Why |
|---|---|---|
| Manifest | Tag, length, value | Its bytes are signed and chained, and the fault run holds them to an exact encoding. Gateways read months of them as summaries, where a part is sent only when it changes. |
| Catalog | A field of the JSON object `parts` | It is JSON already, and is in every `settings.json`. A catalog with no part keeps its old bytes, so a server never sees two encodings of one version. |
| Ledger | A component of a record, as CBOR | Nobody signs these bytes, and the library was there for calls. |

| Option | Why not |
|---|---|
| CBOR for the manifest too | Field names in each of 8,640 manifests a day, on every server. Summaries would still need a codec of their own. Not built. |
| A component of `Catalog` for each setting | Six places copy a catalog, and each would have to learn of each one. |
| Parts that an old reader may skip, as in PNG | Every part so far changes an answer or revokes something. A ledger member that skipped a field would drift from the others. |

So an unknown part makes the bytes too new, in all three. That leaves no way to run mixed releases by luck, which is the point of the catalog's *cluster version*: a later release may write a new part only once the operator has raised it.
Today only the field exists, and a catalog with a higher one is refused.

## What it costs

One release with 128 shards, 1,000 dense tiles, 17 digests and no blocks, on three busy cores:

| | By hand (0.4.0) | CBOR |
|---|---|---|
| Bytes | 5,893 | 13,902 |
| Encoding and decoding it, best of 40 rounds | 95 µs | 96 µs |
| The first time, in a JVM that has not loaded Jackson | 40 ms | 1.1 s |

The extra bytes are mostly the shards' field names and holders. A proxy has loaded Jackson for its settings, so it pays less than the last row; how much was not measured.

**Wrong guesses.** The catalog's new field was left out of JSON while it was empty, but the reader of `settings.json` insists on every field, and no old folder opened. `SavedDataIT` caught it, and no unit test did.
The catalog's digest was meant only to be compared, but working out when it could differ showed [a race](bug-ops-26-an-old-disk-backdates-changes.md#the-manifest-names-its-catalog) between a release and a change of places.

**An old command dropped the parts.** Calls skip fields that they don't know. So `key create` of 0.4.0, run from a folder that the new release had not touched, proposed the next catalog without its sources, and the proxies took it.
They can't tell that from a change that empties the last part. The call that proposes a catalog has a new id, so a command and a proxy of different releases now refuse each other.

**Old readers** are in `model.legacy` and `proxy.decisions.legacy`. One package can't hold both, since the untrusted side may not depend on the ledger's types.

## What versions 6 and 7 add

Version 6 adds what follows. This release writes it in a cluster of any version.

- to manifests, estimator 2, the state `fallen`, and the lag of expiry after skipped epochs;
- to the catalog, `jsonOptOutChosen`, `timeZoneChanges` and `countsFromSlot`, and an audit trail that operators share;
- to the ledger, each source's usual number of phones, its trend and opening, how its ground moves, the rule `fallen`, and the Kafka cluster of each part;
- to storage, the file `prepared`, which version 2 of the notice announces;
- to a new `phone.pem`, a 17th byte, which names its rules of spelling. A key of 16 bytes keeps its hashes.

A feed's `settings.json` has only the catalog's nodes, revocations and rules, so that an old feed can still read it.

Version 7 adds:

- to a manifest, tag 14, bounded completeness, in place of tag 3 when patches are listed;
- to the ledger, the entry `expired`, which makes room in full storage during a replay; each source's senders, each patch's held-back number of phones, the towns that are awaited, the sources that were lately retired, and a scan's doubts and crowding. `LedgerNamesTest` lists every field;
- to manifests, estimator 3;
- to the catalog's `timeZoneChanges`, newer [rules of time zones](../docs/reference/cli.md#time-zones);
- to the catalog, `scales`, which are in the digest of tag 1 from their slots on;
- to the catalog, `flows`, which are likewise in that digest, and `flows` in a key's scope; to a manifest, tag 15, how far flows are decided;
- to the catalog, `placeSheets`, which names the places beyond its first MiB, and is in that digest too. Places' ids have 17 bits;
- to the catalog, `ids`. At any version, a line of the audit trail may state the kind of id, and the newest holds;
- to a new `phone.pem`, the kind of id that it was made for, if one is stated.
