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
