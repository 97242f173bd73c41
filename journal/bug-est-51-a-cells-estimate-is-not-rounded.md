# est-51: a heat map's estimate is not rounded as a count's is

**Found by** a tester, a model. A cell's estimate was 55.658, and the `mean` of a count about that cell 56. The manual says that they are the same.
In 168 cells, of an epoch, a past period and an open one, no `value` differed by more than a half, and every `count` and `max` was equal.

| Option | |
|---|---|
| Round the cells | Release 0.4.0 did, and every small cell of a suburb read 0. A count about such a cell still did. |
| Round nothing | "About 9,131.274 people", and every closed answer changes. |
| **One rule for both: whole phones from 10 up** | Chosen. Rounding moves a value by 5% at most, and only the smallest counts change. |

At first the rule held for every epoch, and `SavedDataIT` caught a closed answer of release 0.4.0 that changed. Those epochs now stay whole, in counts and in cells.

**Cost.** `estimate` is a number in the OpenAPI file, where it was an integer. The changelog has the step.

**Tests.** `EstimateAnswerTest` and `BatchTest` allowed a half between a cell and its count, and now allow none.
