# Restoring the checker's rules

## The problem

[One review](review-of-the-checkers-rules.md) found that `chaos` would pass a stored "1 missing", any new part of a manifest, and forecasts that differ.
[Another](review-of-ledger-tests-and-limits.md) had eight more tests that asked less. Each had been loosened to fit a change of the product.

A model that wrote none of the product put them back. It took the rules from the manual's words. It did read the proxies' code, to learn what each stored number means and to plant bugs in it.

## The rules

| Rule | Options | Chosen, and why |
|---|---|---|
| `missing` and `lapsed` under k | Allow shared-out guesses; or demand 0 or k, as 0.4.0 did | The floor. Nobody outside can tell a guess of 3 from three people. The first run found 15 such numbers, among them 3, 6 and 12. |
| A patch with only a state | Any; or k phones | k phones, unless the operator declared that ground, which storage has in the catalog anyway |
| Poor fixes toward a patch's k | None, as in 0.4.0; all; or by what is stated | They bear out `missing` and a state, since the rule `unplaced` says where they are. They bear out no `present` or `lapsed`. |
| A manifest's holdback | Test its mean; or test that the error varies | That it varies. A holdback drifts over hours, so one run says little of its mean. But it moves by 15 phones an epoch, and a constant offset fails too. |
| A new part of a manifest | A finding in a run; or a unit test | Both. The test fails in seconds, and the finding covers a part that is declared elsewhere. |
| Forecasts | Excuse a slow one only during a fault; or none | None, since the gateway no longer has a second answer. Open answers with no estimate are now compared too, which 0.4.0 did not do. |
| A cluster that had sources | Skip the rule; refuse to run; or read their limits | Read them. Only a source that the run does not feed leaves a `false` open, and only where it may serve. |

With each new rule taken out, its tests fail: 20 cases.

`SourceModel` can now say that a source surely breaks `refused`, `delayed`, `lost`, `carry-too-short` and `min-phones`. For the whole service area, so can the check of `unplaced`.

## The older eight

| What was looser | Now |
|---|---|
| `ScarceCoresTest`'s leap before any tally | It had been put back already: the old load is in time in every epoch. |
| `PatchObserverTest`'s control | All 8 again. A count in groups shows only the phone that fills a group, which is why 1 in 20 was sure. The test finds that crowd, and then tries eight other secrets. |
| `PartnerIT` | It runs the "expected", "may come" and "no estimate" lines, on made-up events. |
| The run that kills the leader | It runs with and without exclusions. |
| The old hours | After those of version 1, half are of version 4, and name no catalog. |
| `CountCheck` | Above |
| `ReplayEndingTest`'s `--to`, and the unseen losses | Not restored. Both are rules of the product, and no test can put them back. |

## The clients' record

It had nothing on batches, watches, scopes, exclusions, coarse fixes, the minimum area or too short a carry. Now it has (`checker/record/README.md`).
Seed 5, with a killed leader and a paused storage server, broke no promise in 371,126 reports. It compared 496 answers of batches, 136 of them forecasts, and saw 1,133 refusals.
The same record, falsified in one place for each, fails every new check.

One guess was wrong: that a village which withholds nobody leaves `max` alone. Once a manifest states any doubt, each blank tile adds a second holdback, as counts.md says. The scan now does too.

## The runs

Each had three cores of a busy machine.

| Run | Result |
|---|---|
| The four new planted bugs, two at a time | Caught, in 86 to 95 s each |
| `chaos --seed 11 --once-each`, on 1bcfc048 | 14 minutes. It found 256 numbers under k, which 690ce636 mends. No other new rule failed. An older one did: `coverage` was off by up to 0.038 when a feed closed just after an overload. |
| The same with `--faults overload,closed-feed`, on fae942cc, beside another cluster | No number under k. But `coverage` read 0.625 for 0.588 in one epoch of the overload, and was off by up to 0.044. |
| `PromisesIT`'s night of 150,000 phones, while another cluster started on its cores | P2 failed, at 17.3 s. Run once more with the cores to itself, it passed, with early scans. |
| `record.py --seed 6 --scale 0.2 --period 40 --warm 95 --tail 0 --direct` | Nothing broken: no epoch was complete |

## What is left

- No load of `chaos` breaks only `refused` or `carry-too-short`, so those rules have unit tests and no planted bug.
- The record has no row without a fix, so there is no rule for `no-fix`. There is none for `lapsed`, and `table-lost` goes by the short count.
- A holdback is sampled only where the record knows the number to two phones. With the unruly feeds, that was 1 of 35 numbers; without them, 19 for the blank tiles alone.
- Nothing holds a square's `percent`, a blur, or a stated change to a holdback. They are no numbers of phones, and are stated only beside one that is held.
