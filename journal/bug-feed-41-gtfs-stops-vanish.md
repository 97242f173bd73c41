# feed-41: GTFS stops vanished, with exit 0

**Found by** a model tester. Stops whose `parent_station` was `0`, `NA` or a station that had been filtered out were dropped. So was the second feed of a zip file.

**Cause.** Any text in `parent_station` made a row a station's part, and nothing looked for that station. Only the first `stops.txt` was read.

**Fix.** `Stations` follows each parent to a real stop. A platform that has none is a place of its own, and a note counts those. Every `stops.txt` is read, and a zip file inside the zip file is named.
`Parent Station` and `Location Type` are known, as `Stop Id` was.

**Tests.** `PlaceFileTest.aStopWhoseParentIsNoOtherStopIsAPlace` and `everyFeedOfAZipFromWindowsIsRead`. Both failed before.

**Cost.** Stops of two feeds that share an id go by their names, as in any other file.
