# ops-66: an outline was dropped in silence

**Found by** a tester, a model. A CSV of places had `lat`, `lon`, and `geometry` as Python's bytes. The place became a small circle, and counted none of the 300 phones in its outline.

**Cause.** A cell was refused only if its text looked like a known notation. The column's name played no part, so each new encoding passed.

**Fix.** In a row with no readable outline, a column whose name says outline, box or size refuses the file, whatever its encoding. An empty cell, a point or a short word does not, since exports have `Shape` with `Point` in it.
Printed bytes are refused under any name. Exclusions are read by the same code.

**Test.** `PlaceFileTest.aColumnThatMayHoldAnExtentIsNeverLeftOut`.

**Cost.** A `geometry` that holds only the point, in an encoding that is not read, must be removed.

**Left.** An unknown encoding under an unknown name still passes.

**A regression, mended.** Another tester's `buffer_stop` of `no`, and `fare_boundary` with a few words, refused their files. Now a size needs a digit, and plain words are no outline. `wordsAreNoSizeAndNoOutline` failed first.
