# cover-130: after shedding, a healthy source is `fallen`

**Found by** a tester, a model, with 120 million phones on separate machines. It was seen twice, and answers were `null` for 100 s with 99.6% of the usual total. **One cause is fixed,** and that run was not repeated.

**What the log shows.** `fallen` began during the shedding, right after `hole`. So towns were awaited as a sender vouched again, and no source's number had fallen.

**The cause that is fixed.** While a share is shed, a tile's number is a scaled sample, and in a country thousands are low by chance. Over 2,048 towns are awaited in their squares, which must gain what those lack.
But the tiles beside them are high by as much, so the square was awaited at more than it ever had. During shedding it is now held to the census.

**Test.** `ManyTownsTest.theirSquaresAreNotAwaitedAtMoreThanTheyEverHad`.

**What is likely left.** The census stands still during shedding, and some tile of a country always shrinks by 2% in that time. One such town makes the whole `null`, which is [cover-132](bug-cover-132-a-doubt-has-no-size.md).
