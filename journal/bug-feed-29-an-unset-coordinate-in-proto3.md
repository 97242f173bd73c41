# feed-29: an unset coordinate in proto3 gives a short count that reads complete

**Found by** a tester, a model. 2,000 phones reported to a Protocol Buffers topic with `double lat` and `double lon`. Then 30% of them left `lon` unset.
The count fell from 1,975 to 1,381, and was `complete: true` in every epoch. `feed` said nothing, and `/healthz` gave 200.

**Cause.** `ProtobufDecoder` reads an absent proto3 number as 0. The report is then `outside`, which breaks no rule. A JSON record with no `lon` is `invalid`, which does.

**Fix.** A record that holds one coordinate and not the other is `invalid`, as in JSON. With neither it is still 0,0, which means no fix.
A 0 that is written, such as an Avro default, is declared as a bad record if it is outside the service area, as swapped coordinates are.

**Option that lost.** Declaring only the records that are outside. In London, phones with no longitude would then be counted on the meridian.

**Cost.** A phone at exactly 0 degrees is refused unless the field is `optional`. The message says so.

**Test.** `RecordParserTest.inProto3ACoordinateThatIsLeftOutIsMissing` failed without the fix.
