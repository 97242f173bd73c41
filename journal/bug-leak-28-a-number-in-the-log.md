# leak-28: a phone's number reached the feed's log

**Found by** the `feeds` tester, a model, with Kafka records such as `{"+39320…": {…}}`.

**Cause.** The message about a record that lacks a field listed its members' names, which were taken to be no data. So did the caution about a name that resembles a field.

**Fix.** Messages about a JSON record show only the usual names of fields, those given by `--column`, and look-alikes of one word such as `radius`. Masking digits was rejected, since any text can be a phone's name.

**Test.** `RecordParserTest.aBadRecordNamesItsCauseAndNoValue`.

**Cost.** To choose a `--column`, the operator must look at a record.
