# feed-39: Ordinary Avro and Protocol Buffers was refused

**Found by** two model testers. The manual's `geometry.coordinates.1` worked only in JSON. Avro's `big-decimal` and Debezium's `VariableScaleDecimal` could not be read.
A message that only a `map` held defeated the default `message`, and a `.proto` with `edition = "2023"` or a `group` was refused.

**Cause.** The decoders walk their schemas themselves, and passed over every array and repeated field.

**Fix.** Both read the items that `--column` names, packed or not. Both decimals are read, with a bounded scale. A map's values count as held.

**Test.** `SchemaTypesTest`.

**Cost.** An Avro array in sized blocks is now skipped item by item.

## Editions and groups

Wire, which parses `.proto` files, knows neither. `ProtoText` restates such a file in proto2 or proto3, keeping the order of its messages, and each field's name, number, type and presence. Other files reach Wire untouched.
The decoder takes a message in either encoding, by the record's own tag, so `message_encoding` need not be read.

Taking `protoc`'s descriptor sets would need no such code, but users would need `protoc` and a second file.

The first version left out `extend`, and a model tester's file that used an option from an imported edition was refused.

**Tests.** In `SchemaTypesTest`: `anEditionIsRead`, `aGroupIsRead` and `anEditionLeavesOutZerosOnlyWhereItSaysSo`.

**Cost.** An edition after 2024 is refused by name, since its defaults may differ.
