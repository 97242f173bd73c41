# cover-67: a whole town reads `false` for a few epochs

**Found by** `RandomLivesTest`, in three of its 42 lives, which 0.6.0 passed. No short count reads `true` in them.

**After an outage.** In seed 18, a town of 518 loses one phone in each epoch and gains another. Its feed is dead for 100 s. Once it is back, every phone is counted, but for three epochs the town reads `false`, with a `coverage` of 0.977.
Thirteen phones had switched off meanwhile, and only two were excused. The usual share is the whole source's, whose 2,000 other phones never switch off. Seed 29 is alike, with 0.979.

Excusing all the missing once the source has its number again would end it. It was not tried, since growth elsewhere could then hide a loss, as in cover-43. A usual share for each sender might do.

That was tried: each sender kept its own mean. Seed 18 passed. But the tables sum missing phones by group and not by sender, so in seed 29 a steady town was excused its neighbour's turnover, and read 0.803 for 0.777.
That errs towards `true`, so it was taken out.

**Beside an outage: fixed.** In seed 26, two towns of one source were out, and a healthy town of another read `false`. The first guess was the holdback's noise.
In fact each tile was excused the whole source's usual phones, and the service area only once, so it seemed to lack some that were in no tile. A patch's remainder must now exceed what its children were excused.

**Test.** `evenIfItsPhonesTurnOverFasterThanItsSources` is expected to fail.

## What the same lives found, and is fixed

| How it showed | Cause | Fix |
|---|---|---|
| No `coverage` for a loss, after a second town's feed had joined | The source's usual number rises by 2% a minute, so the town passed for a surge | A sender's phones join that number once it has had them for a carry |
| A `coverage` of 0.83 for 0.72 | A closed run's phones were taken to have perhaps switched off, though its successor had stopped too | That holds only while the source has reports |
| Another source's town read `false` as a Kafka member skipped its backlog | Skipped records were nameless rows with no place, which reach everywhere | In a log they are a gap, which reaches only the partition's own phones |
