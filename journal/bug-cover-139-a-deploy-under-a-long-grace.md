# cover-139: under a long grace, an overlapping deploy reads `false`

**Found** by a tester, which is a model, on 0.7.0, in 3 of 3 deploys. Epochs were 5 s, the grace 30 s and the carry 15 s. The rows of 20,000 phones came 18 s old.
A second run of the feed began, and the first closed. Three epochs read `false`, with no `coverage`, though each had all 20,000. With punctual rows, or a carry of 35 s, all were `true`.

**Likely cause,** not traced. Feeds declare rows by the epoch of their arrival, and the judge allows for only one epoch of rows that were tallied before that.

**Open.** No fix was tried, and no test shows it.
