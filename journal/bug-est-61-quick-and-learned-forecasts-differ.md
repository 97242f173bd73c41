# est-61: one question can get two forecasts

**Found by** [a reviewer](review-of-tests-and-quick-forecasts.md#quick-forecasts), a model.

**How it shows.** In a batch of 400 new areas, 98 got a quick forecast. The last read 2,073 (0 to 2,173). Another gateway, and the same one a second later, said 1,141 (773 to 1,579).
Where a blank place fills, a quick forecast's range held 45 to 88% of the time on five series, and a learned one's 65 to 93%.

**Cause.** Learning a new area costs about 0.2 s, so [a key has a ration of them](city-with-history.md), on each gateway. Which forecast a question gets then depends on what else was asked.
JSON shows it only by a low `earlier_days`. CSV, `throng count` and CAMARA don't show it.

**What is left.** Make learning cheap enough for every area, or choose by the question alone. No test is marked for it yet.
