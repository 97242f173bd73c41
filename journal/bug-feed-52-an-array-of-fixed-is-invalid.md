# feed-52: valid Avro with a long array of `fixed` was invalid

**Found by** a model tester, while 0.6.0 was made.

**How it showed.** Each record had an unused array of 40 Wi-Fi addresses. All were `invalid`; with 20, none was.

**Cause.** `AvroDecoder` lets a record claim no more than its own length. Items and their bytes both drew on that, so 6n bytes claimed 7n.

**Fix.** A record may claim its length of each. The same tester's `.proto` with the option `1.8e+2` is read too.

**Tests.** In `SchemaTypesTest`, `anUnusedArrayThatIsMostOfARecordChangesNothing` and `anOptionMayHaveASignedExponent` failed first.

**Cost.** None.
