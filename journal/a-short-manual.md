# A short manual

## The problem

Before release 0.7.0 the manual had about 47,000 words in one flat folder, against a limit of 35,000 (`cat docs/*.md docs/*/*.md | wc -w`). Tasks, definitions, internals and studies shared pages.
Recovery was told in parts on four pages, and accuracy on five. Earlier rounds had kept it down by shortening sentences, until some could only be read by someone who knew the answer.

## The options

| Option | Result |
|---|---|
| Shorten the sentences again | Not tried. That is what made them cryptic. |
| Move the developers' pages and the wire format out of `docs/` | Not tried. It saves about 6,500 words on paper and no reader any, and whoever writes a feed needs the wire format in the archive. |
| **Say each thing once, and move what no user acts on to the journal** | About 34,500 words, with all the promises and limits, and several rules spelled out at more length |

The test for a sentence was whether a user would do anything differently for knowing it. A threshold at which a command fails, and says why, does not pass; the advice to gzip a CSV does.

## What moved

`guides/` has tasks, `reference/` definitions and figures, and `developers/` the architecture and formats. `promises.md`, `known-issues.md` and `walkthroughs/` stay, since tests and other pages name them.
Text that left the manual was copied as it stood, to the end of these entries:

| What | Now in |
|---|---|
| Benchmarks of earlier builds, and the comparisons' set-up | [Earlier benchmarks](earlier-benchmarks.md#builds-between-060-and-070), [the comparisons](earlier-comparisons.md#builds-between-060-and-070), [how `bench` measures](how-bench-measures.md#the-load-and-the-gates) |
| The accuracy studies' full tables | [Areas](estimator-3.md#the-full-tables-of-release-070), [places](named-places.md#the-table-of-release-070), [networks](coarse-positions.md#the-runs-of-release-070), [cells](cell-ids.md#the-runs-of-release-070), [forecasts](forecast.md#the-method-and-its-figures-in-release-070) |
| The privacy studies' lesser tables | [Observers](observers.md#the-other-tables-of-release-070), [flows](flows-review.md#the-observer-of-a-habit-in-release-070), [excluded ground](excluded-ground.md#the-observers-in-release-070) |
| The pages on storage, the ledger and the indexes, but for a section each in the architecture | [Storage](storage-layout.md#a-storage-server-in-release-070), [versions' parts](version-5.md#what-versions-6-and-7-add), [the ledger](ledger.md#the-ledger-in-release-070), [partitions](country-reads.md#partitions-and-memory-in-release-070) |
| Thresholds of the input | [Recordings](replaying-recordings.md#the-rules-of-release-070), [CSV](strict-csv.md#when-feed-stops-or-fails-in-release-070), [Kafka](reading-kafka.md#each-failure-and-the-speed-in-release-070), [ids](kinds-of-id.md#every-spelling-that-a-later-kind-refuses), [files of places](place-ids.md#every-rule-for-files-of-places) |
| Inner budgets, and `dump`'s columns | [Memory](bounding-memory.md#messages-connections-and-shares-in-release-070), [the formulas](count-formulas.md#the-columns-of-dump) |

To see that no name was lost, every `code span` of the old pages was looked for in the new ones and in the OpenAPI document, and the misses were read. That brought back a few, such as the fields of `status --json`.

## The cost

The journal is not kept current, so those sections name their release, and will age. A change to one of those thresholds should add its own entry.
The rule for `complete` is still the densest page: it has seven clauses and ten states, and 500 words to say them in.
