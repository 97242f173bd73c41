# test-35: failures that were not traced

**Found** by models, beside [the work on speed](twice-the-phones.md).

| What failed | What is known |
|---|---|
| `RandomFeedsTest` with the new seeds 1000 and 1010, and `RandomLivesTest` with 1006 | They fail alike with the rules from before doubts had a size. |
| `PromisesIT.coverageShowsWhatAnOverloadSheds`, once | In the first epoch after the surge's phones had run out, `coverage` was 0.164 where 0.99 were counted. The machine had no cores to spare for 6.9 s, so the surge's last rows may have come an epoch late. It passed in the next full run. |
| One recording, replayed at full speed and paced | One epoch read `false` with 0.938, and `true`. The older code does so too. |
| Two of five proxies were killed together, amid other faults | All sources were `fallen` in three epochs of four for 3.5 minutes, with exact totals. It is probably [the regression of cover-131's fix](bug-cover-131-a-seen-lack-is-forgotten.md), and was not run again after that was mended. |
| [100 million phones on ten cores](most-of-the-machine.md) | With two proxies all were served, and `complete` was `null`. With five and a kill, the count fell to 31 million, though no memory was short. |

**Open.** None has a marked test.

**Mended.** `checker/record/record.py` gave no verdict after the fault `upgrade`, since its summary wanted a figure that only other faults have.
