# feed-65: Apicurio's Protocol Buffers were all refused

**Found by** a tester, a model, with bytes that follow the serializer's source.

**Cause.** `MessageIndexes` assumed that only Confluent writes anything after the id. Apicurio writes the message's name there, and may add Confluent's indexes.

**Fix.** The name of each message in the file is a known start, like its indexes. Parsing any name was rejected: a bare message can begin with such bytes.
The order and the zigzag numbers were read in Apicurio's `ProtobufSerializer` and `MessageIndexesUtil`. The serializer itself was not run.

**Test.** `RecordParserTest.anOperatorsCodeOf0AndApicuriosNameOfTheMessageAreRead`.
