# cover-9: a live feed whose rows were all `future` or `invalid` read as an empty town at coverage 1

**Found by** the `clients` tester, a model.

**How it showed.** A feed's timestamps jumped an hour ahead, or its phone column turned to `NULL`. The feed refused every row, and its town read 0 at coverage 1.

**Cause.** That of [cover-2](bug-cover-2-a-lagging-feed-reads-empty.md): the feed truthfully said that it had sent nothing.

**Fix.** The same rule. Under the wall clock an open source without a report is failing, whatever the reason, once many of its phones fall silent or a carry has passed.

**Test.** `TownCoverageTest.aFeedThatRunsBehindOrAheadLacksThePhonesThatItRefuses`, an hour ahead.

**Still open.** If only some of a feed's phones are refused for these two reasons, they are taken to have switched off.
