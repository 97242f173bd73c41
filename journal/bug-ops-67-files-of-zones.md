# ops-67: real files of zones were refused, or got their rows' numbers for ids

**Found by** a tester, a model. A municipality that reached 16 m into the service area refused the whole file. And tiles with `tile_ID` 1, 2 and 3 became zones 0, 1 and 2.

**Cause.** Every zone that met the service area had to hold a cell. A Feature's own `id` was the last resort, but GeoPandas writes the row's index there.

**Fix.** A zone that holds no cell, and reaches beyond the service area, is left out with a note. One that lies wholly inside still refuses the file.

Where the Features' ids are all numbers, `ZoneIds` looks at the properties that differ in every Feature. If one is named like an id, it is used, with a note. If several are, the file is refused with their names.
If none is, but the numbers start at 0 or 1, any such property refuses it. Refusing all numeric ids was rejected, since official codes are numbers too.

**Tests.** In `ZoneFileTest`: `aZoneThatOnlyTouchesTheServiceAreaIsLeftOut` and `aRowsNumberIsNoIdBesideARealOne`.

**Cost.** Such a file, added again, gives other ids than it did in 0.7.0.

**A regression, mended.** Another tester, also a model, gave Features the official ids 15146 and 15147. A property `zone_population` or `postcode` replaced them, since a word of its name was an id's. Ids 1 and 2 beside `population` were refused.
Now a measure is never a candidate, and a postcode is never chosen. Numbers that don't start at 0 or 1 give way only to a property whose whole name says that it is the zone's id, such as `GEOID` or `zone_id`. Any other code gets a note.
Always keeping such numbers was rejected: one county's rows of a national table start anywhere. Both tests failed first: `anOfficialIdStandsBesideAMeasureOrAnotherThingsCode` and `aZonesOwnCodeIsItsIdInRowsFromTheMiddleOfATable`.
Measures are known by English names, so `abitanti` beside ids 1 and 2 still refuses the file, with its name.

**A lead,** from the tester of that mend: zones with the ids 0 and 1, beside `area_name` or `area_number`, keep those row numbers with no note.
