# est-31: a client that refused CSV got CSV

**Found by** the `t-clients` tester, a model, with `Accept: text/csv;q=0`.

**Cause.** Both forms then had a quality of 0, and the one that the header named won the tie.

**Fix.** A form of quality 0 wins nothing, so the answer is JSON.

**Test.** A row of `RefusalTest.acceptIsWeighed`, which alone fails with the fix undone. **Cost.** None.
