# feed-29: an unset coordinate in proto3 gives a short count that reads complete

**Found by** a tester, a model. 2,000 phones reported to a Protocol Buffers topic with `double lat` and `double lon`. Then 30% of them left `lon` unset.
The count fell from 1,975 to 1,381, and was `complete: true` in every epoch. `feed` said nothing, and `/healthz` gave 200.

**Cause.** `ProtobufDecoder` reads an absent proto3 number as 0. The report is then `outside`, which breaks no rule. A JSON record with no `lon` is `invalid`, which does.

**A fix to try.** The bytes are those of a true 0, but a phone that is outside the service area at exactly 0 degrees is far less likely than an unset field.
Declare such a record in `FeedSink`, as one with swapped coordinates is.

It has no test yet.
