# Reading a Kafka topic

## The problem

Operators' events are in Kafka. A bridge on the feed library, with Kafka's defaults, failed in two ways. Killing one consumer of three left
a 20 s gap for the whole city. And a backlog that was replayed in order made a 10-minute outage last 13.

## Decisions

Only the options that have figures below were built. The others lost on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Which group protocol? | The classic one, with cooperative rebalances and a 6 s session, the least that a default broker allows | The newer one works, but its session is the broker's setting: 45 s, which is beyond the carry. |
| When is an offset safe? | Rows are numbered as they are read, and a ring has a bit for each verdict. Every 100 ms the positions become a checkpoint. | Committing at the receipt: a receipt is no acknowledgement. A set of open offsets: 4 million entries an epoch. |
| Who says that a reader is behind? | The reports' own times: useless ones outnumber useful ones by 100 | The newest time: one fast clock would hide a backlog. Records' timestamps: a producer's slow clock would skip fresh reports. |
| Where does it skip to? | The oldest time that can count, by Kafka's time index, less the most by which stamps were slow. If it is still behind a carry later, the present. | Always the present: that loses reports which could count. Never: a slow reader would stay at the edge of uselessness. |
| What does a member do without proxies? | It leaves the group | Pausing would keep its partitions from members that can reach them. |
| A field that only resembles a speed or accuracy | A note | CSV refuses it. In a topic, a producer that adds such a field would stop a running feed. |
| Avro and Protocol Buffers | The libraries parse schemas and primitives, and a small walker picks the fields | Generic records build every field, and Avro allocates whatever length a bad record claims. |

The libraries take the release archive from 55 to 83 MB.

## The fault run

`broker/run faults`: a million phones, 64 partitions, three members, five proxies and the broker, on four cores of a busy machine.
This run was of the first version, before the change in the next section. No complete epoch was short by even 0.01%. A gap has no count, and `complete: null`.

| Fault | Epochs | Gaps | Not complete | Least count |
|---|---|---|---|---|
| Kill a member (taken over in 6.4 s) | 8 | 0 | 0 | 100% |
| Stop a member, and start it again (0.6 s) | 6 | 0 | 0 | 100% |
| Stop and start each in turn | 9 | 0 | **4** | 100% |
| Pause a member for 4 s | 5 | 0 | 0 | 100% |
| Pause a member for 50 s | 10 | 0 | 0 | 100% |
| Add a member | 9 | 0 | 0 | 100% |
| Kill a member and a proxy (6.4 s) | 9 | 0 | 0 | 100% |
| Kill the broker, and start it at once | 5 | 0 | 0 | 100% |
| Kill the broker for 50 s | 17 | 6 | 8 | 17.5% |
| Stall one partition's producer for 50 s | 10 | 0 | 4 | 98.4% |
| Stall 16 partitions' producer for 22 s | 7 | 0 | 0 | 100% |
| Lose 22 s of its reports | 7 | 0 | 3 | 95.0% |
| Stall a fifth of every partition, with `min-phones` | 15 | 0 | 5 | 80.0% |
| Add 16 partitions (0.8 s) | 5 | 0 | 0 | 100% |
| Kill every member for 90 s | 15 | 8 | 4 | 71.2% |
| Kill every proxy for 50 s | 11 | 6 | 3 | 100% |

After the 90 s without members, the first epoch counted every phone. The stall of a fifth needs `min-phones`: to the proxies it is the same input as
a fifth of the phones switching off.

By hand, at 400,000 reports a second with a 512 MB heap, all storage was paused for 48 s. The member stopped reading, and stayed at 711 MB resident.
Afterwards it skipped 6.6 million records, and read 256,000 late ones.

## A rolling deploy made whole counts incomplete

A partition that moved again within 13 s had no member for long enough to commit. Its offset fell behind the carry, and rows that had been counted were read again as `late`.

| Way | Takeover after a stop | Epochs not complete |
|---|---|---|
| Forget a partition's checkpoints when it is handed over | 0.8 to 2.6 s | 4 of 9 |
| Commit them when their verdicts come. A member that is stopped joins again for no topic, so that it may commit too. | **15 to 20 s** | 6 of 11 |
| Commit them, but a member that is stopped just leaves (chosen) | 0.6 to 0.7 s | 0 of 8 |

The second way handed over in 0.2 s with two members and eight partitions. Why it was slow in the fault run was not found. It was dropped, since the next member commits those rows in the same epoch anyway.

## Speed

[The manual](#measured) has the whole member's cost. Parsing alone, with no hash, takes 650 ns for JSON, 750 for CSV, 235 for Avro and 250 for Protocol Buffers.
A shortcut for names that are plain numbers took the hash from 330 to 150 ns with no country, and from 190 to 160 ns with one. The JSON run that had its core to itself, at 2.08 µs, was before it; the machine was too busy afterwards to show its gain in a whole member.

Two early runs counted nothing, and six partitions were silent for over a minute. The first guess was that the reader starved them. The likelier cause is the test's
idempotent producer, stuck on a new topic's first batches. It has not happened since that producer was held to one request in flight.

## The runs for 0.5.0

`broker/run faults` takes about 25 minutes. It puts three members, 64 partitions and a million phones through 16 faults. In every epoch that is not a gap, the
city's count must be within 1% of the truth, or not `complete`. A fault of one member may leave no gap and no short count at all.
A killed member's partitions were taken over in 5.9 s, and a stopped one's in under 1 s.

`broker/run stall 20` sends 100,000 phones' network events under a carry of 20 minutes. Their producer stalls for five minutes, and catches up at three times its rate.
No report was refused, and counts were complete again within three epochs.

The speed runs used LZ4, and a registry's prefix on the binary records. A report took 2.0 µs as JSON, 2.1 as CSV, 1.5 as Avro and 1.6 as Protocol Buffers.

## Each failure, and the speed, in release 0.7.0

### The consumer

All other properties go to Kafka's own consumer, so set TLS and SASL as usual. The user needs `Read` on the topic and the group. These defaults differ from Kafka's:

- `group.id` is `throng-SOURCE-ID`. The id is the cluster's own, so two clusters can read one topic. It changes with `cert rotate`; grant the prefix `throng-`.
- `session.timeout.ms=6000`, `heartbeat.interval.ms=500` and `max.poll.interval.ms=10000` replace a dead member while its phones are still carried.
  With `group.protocol=consumer`, that takes 45 s.
- Assignment is cooperative, so members read on during a rebalance.
- `metadata.max.age.ms=2000` finds new partitions at once.
- `auto.offset.reset=earliest` and `isolation.level=read_committed` give a new group every report that can still count, and no aborted one.
- Fetches are at most 128 KiB a partition and 8 MiB in all, to bound memory.

For the client's own log, set `THRONG_OPTS=-Dorg.slf4j.simpleLogger.log.org.apache.kafka=info`.

### When things fail

An offset is committed only once every record before it has its verdict. So after a takeover, up to 13 s of records are read again, as `duplicate`.

- A member that is stopped hands its partitions over at once, waits for its verdicts, and exits with 0.
  If it dies or hangs, the others take them within 10 s.
- A member that can't reach the proxies leaves the group after 4 s, until they answer.
- A member with a backlog reads only its share of what the proxies take of each epoch, by how busy its partitions are. If it gains nothing in about two epochs, it reads on, and they [shed](../docs/guides/sending-reports.md#overload).
- If the proxies lose their tables, as when all restart, members read the last carry again beside the live records, in the room that those leave. So keep a topic's records for at least a carry.
  Counts are complete once every partition has been read with no hole. Partitions of records with no key, and a source's other feeds, still wait a carry.
- A topic that is deleted and made again is read from its start. So is a partition whose broker has lost records that were read.
- If Kafka is down or a partition stalls, answers say [`complete: false`](../docs/reference/coverage.md#the-rules). Records with no key go to any partition, so one of theirs may be idle for 20 times the longest usual wait.
- A member that is further behind than `carry` skips to the oldest report that can count, or to the present if it can't catch up. Counts are incomplete for a carry.
  It skips by the records' timestamps, so old reports in newly stamped records must be read, and are `late`. So are old records that are closely mixed with live ones.
- A batch that is damaged on the broker's disk is skipped, and its offsets are named. The source declares its records as lost.
- A gap of two or more offsets among live records is named too. A batch with a false offset leaves one, but so do an aborted transaction and compaction, and a consumer can't tell which it was.
  If gaps are over 1% of a partition's records in an epoch, its phones that fall silent beyond the usual number count as missing for a carry. A gap of one offset passes for a transaction's marker.
- A missing topic or a refused login at the start makes `feed` exit with 2. If the login's server is down, or a codec can't be loaded, it exits with 1.

If one producer stops while others keep its partitions busy, that looks like phones switching off.
Give each producer its own partitions, or set [`min-phones`](../docs/reference/cli.md#source).

### Measured

`broker/run speed CORE` gives one member one core, and 400,000 reports a second in 64 partitions.
In single runs of 60 s on a shared AMD EPYC machine, all were counted.
JSON took 0.79 of the core, CSV 0.82, Avro 0.58 and Protocol Buffers 0.63. A heap of 512 MB is enough.
For JSON or CSV at this rate, give a member two cores, so that it can catch up.

`broker/run faults` checks the failures above. [The journal](reading-kafka.md) has its results.

## Every rule for records

A record's value holds one [report](../docs/reference/reports.md#a-reports-values), never a batch. A bad record is `invalid`, and its partition goes on. Messages name its offset, and quote no value.
Tombstones are passed over. These properties describe the records:

- `format` is `json` (the default), `csv`, `avro` or `protobuf`.
- `header` names a CSV's columns. The default is `phone,time,lat,lon`, which `speed,heading` and then `accuracy` may follow.
- `schema` is the writer's `.avsc`, or its whole `.proto` with the imports under its folder. The path is relative to the properties.
  A `.proto` may be in proto2, proto3, or edition 2023 or 2024.
- `schema.ID` is the schema for one registry id. Give each version, since the registry is never called. A record whose id is not given is `invalid`.
  The id is a number or a UUID. It may be in Confluent's, Apicurio's or AWS Glue's prefix, or in a header such as `__value_schema_id`. Glue's is not read before Protocol Buffers.
  Several headers' ids are joined by `-`, and a whole schema in a header goes by its hash. The first record's message names the property.
  The exception is Protocol Buffers with no `schema.ID` at all: every id is then taken for a version of `schema`.
- `message` picks a message of the `.proto`. The default is the one that no other holds. A record whose prefix names another is `invalid`.
- `prefix` is `true` or `false`: whether values start with a registry's prefix. By default, both kinds are read.

`--column` names a nested field by its path, such as `geometry.coordinates.1`. An accuracy beside a nested latitude is found by itself. Timestamp, decimal and wrapper types are read.
If a JSON record has two names for a value, such as `time` and `timestamp`, the first in [the list of names](../docs/reference/reports.md#a-reports-values) is read.
A field such as `lat_dir` or `speed_unit` makes it `invalid` only by contradicting what is read.
So does one such as `range` or `gps.accuracy`, if it is over 100 m and no accuracy is read. In a schema or a `header`, such a name stops `feed` at the start.
Name it with `--column accuracy=NAME`, or give `--column accuracy=`. Other fields are ignored.
In proto3, a record with only one of `lat` and `lon` is invalid, and 0 reads as unset. So near the equator or Greenwich, make both `optional`.
