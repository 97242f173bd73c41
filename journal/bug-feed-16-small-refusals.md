# feed-16: Four small ways in which a feed was refused wrongly

**Found by** the clients tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `Feed.connect` threw unchecked exceptions for a folder that is missing, damaged or of another role. | It passed on what the settings' reader threw. | It throws the promised `IOException`. | `FeedTest` |
| A wire feed whose id is 2^63 or more could send, but not ask. | CBOR's unsigned number did not fit a `long`. | `FeedId` takes either form. | `FeedProtocolTest` |
| An `ask` without shards was an internal error. | Nothing checked it. | It is malformed. | `FeedProtocolTest` |
| JSON refused the number `15550100.0` as a phone, which a CSV may have. | Only integers were taken. | It is read by the same rule. | `ReportValuesTest` |
