# feed-43: Files from Windows and spreadsheets were refused

**Found by** a model tester: zip files with an accent in another member's name, with Deflate64, or with `gtfs\stops.txt`; a places CSV with a line break in an address; and an opt-out list with trailing commas.

**Cause.** The JDK's reader refuses a whole archive for one name or method. Any line break in a cell was taken for a stray quote. An empty cell was taken for a second name.

**Fix.** Commons Compress, which the release already held, reads the archive, and the checksum of `stops.txt` is now checked. A line break is refused only if two of the row's lines have a position.
`OptOutFile` passes over empty cells.

**Tests.** `PlaceFileTest.everyFeedOfAZipFromWindowsIsRead` and `anUnusedCellMayHaveALineBreak`. Both failed before.

**Cost.** None found.
