# est-17: a forecast that storage was too slow for stayed missing

**Found by** a model that read the code; a test confirmed it.

**How it showed.** A partner that had asked twice while storage was slow went on getting a `null` estimate after storage was back, until the next epoch. After a recording no next epoch comes.

**Cause.** `AnswerCache` kept every answer until its plan changed. But an answer with no forecast also depends on how fast storage was.

**Fix.** Such an answer is not kept (`Answer.lacksForecast`). The other caches on that path keep only what storage gave.

**Test.** `ForecastAnswerTest.aForecastThatStorageWasTooSlowForComesOnceItAnswers`, which failed before.

**Cost.** While storage is slow, a repeated question is counted and charged in full.
