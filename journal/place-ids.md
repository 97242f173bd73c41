# Places from real files, and their ids

**Problem.** A transit agency's `stops.txt` needed a converter: it has points, repeated names, and a row for each platform.

## Ids

A place was known by its name, and a redrawn one took over its history by that name. Now it is known by its id, which is its name if it has no other. An id is looked up before a name, so adding a place never changes what an id means.

The first plan was to refuse an id that is taken. But GIS programs number each file's rows from 1, and such files were accepted while ids were ignored. Worse, row 2 of a new file would have inherited the history of a retired row 2 across town.
So a taken id falls back to the name, with a note, and an id is inherited only with the same name or on the same ground.

## Points

A circle is stored as a regular polygon of the same area, with 12 corners at 80 m, and five decimals. That is about 430 bytes in the catalog; at full precision and 32 corners it would be three times that.

Points in GeoJSON need `--radius`, since exports often hold a label point beside each outline, and a place can't be deleted. A table has nothing but points, so it has a default.

## Overlaps

The proxies' check walks every group of up to four places that share ground, and stops at the first that is too deep. Listing them all that way takes time by the fourth power of a bus terminal's bays.
So the command adds places one at a time, and checks each against only the neighbours that were accepted. That also says which to leave out.

## Real feeds

Three published `stops.txt` went into one running cluster, with `--skip-invalid`, on a busy machine:

| Feed | Rows | Added | Left out as faults | Time |
|---|---|---|---|---|
| New York's subway (MTA) | 1,488 | 495 | 1: four stations at Times Square share a point | 4.4 s |
| Worcester's buses (WRTA) | 1,291 | 1,187 | 104 | 5.6 s |
| Boston (MBTA) | 9,691 | 6,599 | 490 | 7.1 s |

Boston lists its stations last, so the first version left out Tufts Medical Center for three bus stops beside it. Stations now go first.
