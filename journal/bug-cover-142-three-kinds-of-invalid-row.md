# cover-142: three kinds of invalid row have 1% each

**Found** by a new tester, which is a model, in [cover-125's fix](bug-cover-125-what-is-left-of-an-invalid-row.md). Of 9,000 phones, 0.9% had no id, 0.9% no position, and 0.9% neither.
The count was 2.7% short, and read `true` in 4 of 9 epochs. 0.7.0 always said `false`.

**Cause.** They were one sum of rows. Now each kind is held to its own limit.

**Fix.** `Causes.ofBadRows` is one sum again, of marked phones and of those that rows with no id stand for. It is held back once, so three numbers that each hide under the holdback now show.
Over 1%, the source lacks phones, wherever it lacks any. Rows that name their phone keep their `coverage`.

A row with no id stands for as many phones as a good row does, but for no more epochs than a carry or two minutes has. With an hour's carry, three bad rows of an idle source would else be hundreds of phones.

| Weighed, and not built | Why not |
|---|---|
| One limit for the two kinds with no position | 1.5% with no id, which is too few to place, and 0.9% with neither would still pass |
| Spread the rows with no position over all patches | It takes a pass over the map for one bad row, and the 2% of phones with no fix that a healthy source may have would leave no room |

**Test.** `InvalidFirstRowsTest.allKindsOfThemAreOneLoss`, whose three mixes all failed before.
