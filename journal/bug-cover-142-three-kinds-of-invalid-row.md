# cover-142: three kinds of invalid row have 1% each

**Found** by a new tester, which is a model, in [cover-125's fix](bug-cover-125-what-is-left-of-an-invalid-row.md). Of 9,000 phones, 0.9% had no id, 0.9% no position, and 0.9% neither.
The count was 2.7% short, and read `true` in 4 of 9 epochs. 0.7.0 always said `false`.

**Cause.** They were one sum of rows. Now each kind is held to its own limit.

**Open.** No fix was tried, and no test shows it. Counting every invalid row as before would end it, but takes the `coverage` from rows with no position.
