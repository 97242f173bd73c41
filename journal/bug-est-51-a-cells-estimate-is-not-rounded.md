# est-51: a heat map's estimate is not rounded as a count's is

**Found by** a tester, a model. A cell's estimate was 55.658, and the `mean` of a count about that cell 56. The manual says that they are the same.
In 168 cells, of an epoch, a past period and an open one, no `value` differed by more than a half, and every `count` and `max` was equal.

**A fix to try.** Round the cells, or say that they are not rounded. Rounded cells add up less well.

It has no test yet.
