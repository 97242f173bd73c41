# cover-138: reading the carry again forgot the phones that were missing

**Found by** a tester, which is a model, with a real broker and 0.7.0.

**How it showed.** 1,000 of a town's 11,000 phones had sent only a report that was two hours old, so it read `false`. All nodes were restarted. A minute later it read `true`, with 10,000.

**Cause.** The lost tables also had the marks of late, future and invalid rows. `Rereader` sent only the good rows again, and the reading still counted as whole. It passed over a late row as it does over one that has merely run out since.

**Fix.** It marks the phone of each row that came in the last carry and could never count: one that is invalid, from the future, or was over a carry old when it was written. A producer may stamp a record with its report's time, so the time of writing is the later of its stamp and the newest report before it.

**Weighed, and not built.** Counting late rows as bad, so that the reading is not whole. That goes by a share of rows, and a busy feed's rows hide any number of phones with one row each. Over that share, it would doubt the whole source, where a mark doubts one place.

**Test.** `RereaderTest.theLastCarrysLateAndUnreadableRowsAreMarkedAgain`. It needs the new call, so only the tester's script ran on the old code.

**Cost.** A mark lasts a carry from the reading, not from its row. So the doubt can last up to a carry longer than with no restart. The reading's rows are in no account, so by reading, `source list` may name the cause `no-fix`. Rows that name no phone are not sent again; over 1% of them still spoil the reading.
