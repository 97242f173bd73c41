# feed-24: Rows with a quoted note of several lines were `invalid`

**Found by** the `clients3` tester, a model. 10 of 30 rows had an address of two lines in an unused column. All 10 were `invalid`, with 10 more rows that did not exist, and `feed` exited with 0.

**Cause.** The fix of [feed-3](bug-feed-3-rows-vanish.md) took any line with as many separators as the header for a row between two stray quotes. It also gave up after 16 line breaks.

**Fix.** A further line is taken for a row only if it also has a time, and two numbers for a position. The first fix asked only for the numbers, and refused `12, 14, High St, Soho, London, W1, UK`. A row may have 256 line breaks, and 65,536 characters.

**Test.** `ReportCsvTest.aQuotedNoteMayHaveManyLinesAndCommas` failed before the fix.

**Left then.** A note that holds a whole report is, byte for byte, a row between two stray quotes, and was read as that.

**Now** that ambiguity [stops `feed`](strict-csv.md), with its line.
A line with no time that lies between two stray quotes is read as part of a note, as RFC 4180 has it, where it would have been `invalid`.
