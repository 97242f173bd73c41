# cover-66: an added part that waits for its rows reads incomplete

**Found by** a model tester, on a real cluster.

**How it shows.** A source goes from two parts to three. The new runs connect 12 s before the rows are switched to them. Every phone is counted, but the source reads `false` for 50 s, where P3 promises `true` through a deploy.

**Cause.** A named part with no row yet is `silent`, and its source then settles for a carry.

**No fix was tried.** Until its first row, such a part gives the same input as one whose producer is dead, which [cover-38](bug-cover-38-a-partition-stalls-before-its-first-row.md) must see.
The carry after that could be spared if its rows bring no new phones, but a town of idle phones takes a carry to show.

**Test.** `ThinLossesTest.anAddedPartMayWaitForItsShareOfThePhones` was expected to fail.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. A part that is added to a running source has `max-delay` to send its first row.
