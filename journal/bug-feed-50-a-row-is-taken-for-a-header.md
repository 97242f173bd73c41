# feed-50: A row of places was taken for a header, and a repeated column won in silence

**Found by** a model tester. A stop with platform `X` and shelter `Y` vanished with exit 0. A file with two sets of `name,lat,lon` gave the second set's places. Both were so in 0.5.0.

**Cause.** So that joined files could be read, `PlaceTable` took any row with the names of two coordinates for a new header. It also put cells into a map by column, where the last one stayed.

**Fix.** A later row is a header only if it repeats the present one's names, or has the names' column and no number.
A repeated column that bears on a place must have one value in a row, or that row is refused by name. An empty cell yields to a filled one.
Refusing every repeated column was rejected, since spreadsheets and joins repeat blank and unused ones.

**Tests.** `PlaceFileTest.aRowIsNoHeaderWhateverItsCellsSay` and `aRepeatedColumnThatIsReadMustAgree` failed first. `joinedFilesMayEachHaveTheirOwnHeader` guards the ordinary use.

**Cost.** A file with two different `id` columns needs one renamed.
