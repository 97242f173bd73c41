# feed-68: another file's message is read by a lone schema

**Open.** It is what [feed-36](bug-feed-36-a-record-read-with-the-wrong-schema.md) left: with `schema` and no `schema.ID`, a message of another `.proto` passes if its index, field numbers and types match.
Its bytes are those of a new version, and the registry is never called. The fix would be to require the ids, as Avro does, which stops a feed at each harmless change. That was not tried.

`RecordParserTest.aMessageOfAnotherFileIsInvalid` is expected to fail.

A CSV's second header of unknown names, which moves only columns other than the time and position, was listed with it. That was not run again: see [strict CSV](strict-csv.md).
