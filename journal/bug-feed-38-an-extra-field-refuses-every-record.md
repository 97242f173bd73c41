# feed-38: One extra JSON field made every record invalid

**Found by** a model tester, who added `timestamp` beside `time`, or `hemisphere`.

**Cause.** A record's names were judged like a CSV's header, where a doubt stops the run before it starts. In a topic, the same doubt refuses a running feed's records.

**Fix.** Of two names for one value, the more usual is read, in either order. A field that may give a hemisphere or a unit costs a record only if its text contradicts what is read (`Qualifier`).
Ignoring those outright was rejected: `"lon_dir": "W"` would move London's phones across Greenwich.

**Test.** `RecordParserTest.aJsonFieldThatNoColumnUsesChangesNothing`, whose seven cases failed before.

**Cost.** A producer that sends `timestamp`, and adds a `time` that means something else, changes which is read. `--column` fixes the choice.
