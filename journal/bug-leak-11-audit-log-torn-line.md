# leak-11: a full disk tore a line of the audit log, and a callback's secret could get in

**Found by** the `clients1` tester, a model. The second half was its lead, confirmed by a test.

**How it showed.** Once a full disk had room again, the next request was glued to half a line, so the file was no longer JSON lines.
`audit_dropped_total` said 60 where 45 were lost. And a CAMARA body with `"s\u0069nk"`, `"Sink"` or in UTF-16 was logged with its callback's address and token.

**Cause.** A short write was left in place, and a failure counted its whole batch. The cut looked for the four bytes `sink`.

**Fix.** A failed write is truncated away, and only unwritten lines are counted. Before each write, a part of a line that a crash or an older release
left is removed. The cut also falls at a backslash or a zero byte, and ignores letter case. No valid question needs a backslash. Parsing the body would
put JSON on the event loop, and fail on the malformed bodies that are logged too.

**Cost.** One more file opening for each 500 lines. A CAMARA question in UTF-16 is logged without its body. While small batches still fit in the file's last page,
`status` shows the problem only on and off; the metric counts every lost line.

**Tests.** `AuditLogTest.aTornLineSpoilsNoLaterOne` and `onlyTheLinesThatWereNotWrittenAreCounted`;
`OperationTest.theAuditLogHasNoSecretHoweverItsFieldIsWritten`. All failed before. No unit test fills a real disk.
