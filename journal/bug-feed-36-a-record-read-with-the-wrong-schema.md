# feed-36: A record was read with a schema that it did not name

**Found by** two model testers. Records of a second Protocol Buffers message moved 9,000 phones to an empty town. An Avro record with an unlisted registry id had its speed and heading swapped.

**Cause.** The message indexes after Confluent's prefix were read and dropped. And `schema` stood in for every id that had no `schema.ID`.

**Fix.** `MessageIndexes` compares the indexes with the wanted message's. A record whose id is not listed is `invalid`, and the message names the property to set.

| For a lone `schema`, and records with ids | Why not, or why |
|---|---|
| Take the first id for the schema's | After a restart, the first may be the other version. One stray record would make all the others invalid. |
| **Avro: refuse** | Its fields have no tags, so any new version may be misread. |
| **Protocol Buffers: read** | Versions keep their fields' numbers, so refusing would stop a feed at every harmless change. |

**Tests.** In `RecordParserTest`: `aRecordThatNamesAnotherMessageIsInvalid`, `anAvroIdThatIsNotListedIsNeverReadByTheBareSchema` and `onceAProtobufIdIsListedNoOtherIsRead`. All failed before.

**Cost.** Avro with a prefix needs `schema.ID`. A `.proto` must have its messages in the writer's order.

**Left.** With a lone `.proto`, a record of another file passes if its index, field numbers and types all match. Without the registry, those are the bytes of a new version. Listing the ids ends that.
