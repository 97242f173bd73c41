# leak-14: a name of many accents stalled a gateway for every key

**Found by** the `t-clients` tester, a model, attacking the fix for [leak-3](bug-leak-3-one-key-stalls-a-gateway.md).

**How it showed.** One `/v1/count` whose `place` was a letter with 60,000 combining accents, 120 KB in all. Another key's small count waited 28 s, and 240 s with 400 KB.

**Cause.** Names are compared in NFC. The JDK sorts a run of marks in a time that goes by the square of its length, and the name was looked up on the event loop.
A phone's name in a JSON report took the same way, on a proxy's loop: one of 520 KB left most of another feed's rows `unknown`.

**Fix.** Both go through `Accents.compose`, which leaves a text as it is if it has over 30 marks in a row, Unicode's own limit for streaming.
Names have no longest length, and stored ones must keep working, so a limit on length was not taken.

**Test.** `AccentsTest`, which failed before. With the tester's script the question gets 400, and the other key's slowest count took 0.04 s. The other feed loses none of 8,500 rows.

**Cost.** Two spellings of such a name are two names.
