# feed-64: roamers made counts incomplete

**Found by** a tester, a model, with multimno's columns. Subscribers abroad, who have a `plmn` and no cell, were `invalid`. So were visitors, if the plan had `mcc` and `mnc`.

**Cause.** An event's `mcc` and `mnc` were always taken for its cell's. In multimno they are the subscriber's.

**Fix.** An id that holds its own country and operator is not compared with those columns. That is a joined id, or one of 12 digits or more that begins with its row's `mcc`. Nor are they in multimno's layout, which has a `plmn` or a `loc_error`. A first try went by the id alone, and `CellEventsTest` caught it with a visitor on a short id.
An event with no cell and no position, whose `plmn` is of a country that the plan lacks, gets a point near the South Pole. It is then `outside` by the usual rule, which also ends the phone's stay. A new kind of parsed row would have needed a path through every feed.

**Test.** `CellNamesTest.everyPartThatBothGiveIsUsed`.

**Left.** With short ids and neither of those columns, a visitor can't be told from a foreign cell. The event is `invalid`, and `--column mcc= --column net=` settles it.
