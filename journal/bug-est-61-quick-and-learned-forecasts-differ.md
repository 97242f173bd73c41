# est-61: one question can get two forecasts

**Found by** [a reviewer](review-of-tests-and-quick-forecasts.md#quick-forecasts), a model.

**How it shows.** In a batch of 400 new areas, 98 got a quick forecast. The last read 2,073 (0 to 2,173). Another gateway, and the same one a second later, said 1,141 (773 to 1,579).
Where a blank place fills, a quick forecast's range held 45 to 88% of the time on five series, and a learned one's 65 to 93%.

**Cause.** Learning a new area costs about 0.2 s, so [a key has a ration of them](city-with-history.md), on each gateway. Which forecast a question gets then depends on what else was asked.
JSON shows it only by a low `earlier_days`. CSV, `throng count` and CAMARA don't show it.

A second path had the same fault. After two seconds a forecast went by what storage had given so far, with `earlier_days: null`. A new gateway's first board got many of those, and watches asked five times to avoid them.

**Fix.** Both second answers are deleted. A forecast waits for its past as a count does, and the question gets a 503 if storage can't give it. A key's use of the gateway is bounded by its cost limit, with a 429.

| For a past that can't be read | Why not, or why |
|---|---|
| Go by what there is | Two answers to one question, and CSV and CAMARA can't say which. |
| The exact numbers with no estimate, as in 0.4.0 | Also two answers, and the number that people use is the one that is missing. |
| **Wait, and then refuse** | One rule for every read. |

**Cost.** While every copy of an hour that a forecast learns from is away, open windows of that area get a 503 that names the hour, though their exact numbers could be had. `gap declare` ends that if the hour is lost for good.

**Tests.** `LearnedForecastTest.aForecastDoesNotDependOnWhatElseWasAsked` and `aSlowReadOfThePastChangesNothingInTheAnswer`, and `ForecastAnswerTest.aForecastWhosePastCannotBeReadIsRefusedUntilItCan`.
