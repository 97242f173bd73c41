# feed-39: Ordinary Avro and Protocol Buffers was refused

**Found by** two model testers. The manual's `geometry.coordinates.1` worked only in JSON. Avro's `big-decimal` and Debezium's `VariableScaleDecimal` could not be read.
A message that only a `map` held defeated the default `message`, and a `.proto` with `edition = "2023"` or a `group` was refused.

**Cause.** The decoders walk their schemas themselves, and passed over every array and repeated field.

**Fix.** Both read the items that `--column` names, packed or not. Both decimals are read, with a bounded scale. A map's values count as held.

**Test.** `SchemaTypesTest`.

**Cost.** An Avro array in sized blocks is now skipped item by item.

**Still open.** Wire, which parses `.proto` files, knows neither editions nor groups, so `feed` refuses such a file at its start. `SchemaTypesTest.anEditionIsRead` is expected to fail.
A copy of the file in proto3, with `optional` fields, describes the same bytes. Taking `protoc`'s descriptor sets would read every edition; that was not tried.
