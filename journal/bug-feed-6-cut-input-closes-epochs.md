# feed-6: Input that was cut short closed its epochs for good

**Found by** the `leads` tester, a model. Half of a gzip file, ordered by phone, closed 180 epochs with 1,000 of 2,000 people at coverage 1. Only then did `feed` report the error.
It was also known that a CSV cut inside its last field was believed.

**Cause.** The thread that reads ended the queue alike on success and failure, and its error was looked at after the replay had finished.

**Fix.** The error is looked at first. `Replay.abandon` then sends nothing that waits, and `Feed.abandon` leaves the last epoch open. The same call makes a failed live feed's
phones missing, where closing it had called them switched off (cover-2).

Plain text has no trailer. But a last line with no line break is taken for a cut if it lacks fields, or if its last value is one that is read and is shorter than that of
each of at least ten rows above. Refusing every file without a final line break was rejected: many programs write them.

**Tests.** `RealInputsIT.aGzipFileThatIsCutShortClosesNoEpoch`, `ReportCsvTest.aFileThatIsCutInsideItsLastLineIsAnError`, `FeedEndingsTest`.

**Cost.** A whole file whose last value happens to be its shortest needs a final line break, and the message says so.

**Left, and no fix is possible.** A plain file that is cut at a line's end, or whose cut value is as long as some whole one, is itself a valid file. No reader can tell; gzip can.
It is listed as a limit. Refusing every file whose last line has no line break was weighed again, and would still miss a cut at a line's end.

## A file is checked first, and its length can be stated

A model tester ran the plain case: half of a file of 4,000 phones, in their order, read 2,000 with `complete: true`.

`feed` now reads a file to its end before it sends a row. So a visible cut closes nothing, in a file of any length; before, that held only for 2 million rows.
`--rows N` makes every cut at a line's end visible. `RealInputsIT.aCutOrDoubtfulFileSendsNothingAndThePrintedCommandThenCountsIt` shows it.

**Still open** without that option. These two commands write the same bytes, a cut city and a whole town:

```sh
rows() { echo phone,time,lat,lon; for p in $(seq "$1"); do for t in $(seq 10 21); do echo "p$p,1799168${t}0,45,10"; done; done; }
rows 4000 | head -24001
rows 2000
```

Requiring an end mark would refuse every CSV that another system exports. `ReplayTest.aRecordingThatIsCutAtTheEndOfALineClosesNothing` is expected to fail.
