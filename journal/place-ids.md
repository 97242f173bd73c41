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

## Every rule for files of places

### Files

- GeoJSON has Features with a `name`, in a collection, an array or one to a line. Each is polygons, a Point or a [Circle](../docs/reference/api.md#the-question).
  A Feature with no geometry is skipped.
- CSV is in UTF-8, with the columns `name`, `lat` and `lon`, or `name` and `wkt`. A polygon in any column, as WKT, WKB or GeoJSON, is the place's outline.
  If a column that is read is repeated, its values must agree.
- GTFS is the zip file, its folder or its `stops.txt`. Every feed in a zip file is read and named, up to 32.
  A station stands for its platforms and entrances, and its circle is stretched to hold each with half the radius to spare.
  A stop whose `parent_station` names no stop within 1 km is a place of its own.

A point becomes a circle of `--radius` metres. The default is 80 in CSV and GTFS, and GeoJSON has none.
A place may have its own `id`, `radius` and `min_stay`, which override the options.
A unit may be in the name (`radius_km`, `min_stay_s`), in the value (`1.5 km`) or in a second property (`radius_units`). A plain `unit` is the radius's. Lengths are in m, km, ft, yd or mi.
A property that only looks like one of these, such as `buffer_m` or `min_dwell`, is refused by name.

### Limits

- Each separate part of a place must cover the minimum area, and average a twentieth of that area's side (5 m) in width.
  Without its ground that is under 8 m wide, each piece must keep half that area; pieces within 100 m count as one. `--grow` widens a place that falls short.
- At most three places may share a point, and each then has more holdback. `--skip-invalid` keeps the first three, stations first.
- There can be 100,000 places, and 131,071 with those that are retired. Their outlines may take 96 MiB, of which 100,000 circles take 26. One file may have 64 MB.
- Beyond 10,000, a change takes effect one slot later, and a proxy that starts first indexes them, for about 20 s and in half a gigabyte. The map draws the first 10,000, and the board finds the others by name.
