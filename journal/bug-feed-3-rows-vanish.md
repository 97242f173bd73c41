# feed-3: Rows vanished with no verdict, and exit 0

**Found by** the `reading`, `feeds` and `reports` testers, models.

| Input | Lost | Cause | Now |
|---|---|---|---|
| `"Pixel 6" display"` in an unused column | 1,000 of 1,002 rows | Our filter and FastCSV had two grammars. The parser reopened the quote, and took all rows below for that field. | `QuoteFilter` hands over only rows that it has made well-formed. That field is read as text. |
| Anything but gzip after a gzip file | The rest | `GZIPInputStream` takes it for the end. | `Gzip` checks that exactly the trailer was left, and fails otherwise. |
| Rows above the header, as after `sort` | Up to 19 | They passed for a title. | `feed` stops before it sends anything. |

The same mistake stood in four more places:

- Two stray quotes a few lines apart made one field of the rows between. Lines are now joined only if they make a whole row, and at most one looks like a row.
- Gzip after plain text was read as a few invalid rows.
- A line of over 16,384 fields ended the run with a parser's exception.
- A row such as `long,NULL,NULL,NULL`, or the title `Time`, passed for a header, and spoiled all rows below.

Reading rows above the header by that header was rejected: they may be from a file with other columns. Commons Compress also refuses what follows gzip, but would add a library and its three dependencies for one check.

**Tests.** In `ReportCsvTest`: `everyLineThatIsNoHeaderAndNotBlankIsOneRowWhateverIsAroundIt` (300 seeds of lines in against rows out), `nothingThatIsJoinedToGzipIsDropped`, `stopsAtRowsAboveTheHeader`.

**Cost.** A true line break in a quoted field is refused, aloud, if [two of its lines look like rows](bug-feed-24-quoted-note-refused.md). Padding after a gzip file is an error.
