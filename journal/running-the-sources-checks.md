# The last runs of named sources

All ran on four cores of a busy machine, two or three clusters at a time, on builds from 3d26eca6 to b5a410a2. The model that ran them also made the fixes.

## New seeds

24 seeds of `chaos` had faults beyond the budget, and 21 passed the first time. They were 42001 to 42009 but for 42005 and 42007, which had no such fault and passed too;
and the first 17 from 42101 whose first two rounds are beyond the budget, with a first of under 20 s.

| Seed | What broke | Cause |
|---|---|---|
| 42006 | 99.4% of the reports were acknowledged | `status --check` passed while [late reports were still refused](bug-cover-34-late-reports-as-shedding-eases.md). Fixed. The last shedding was probably [core-50](bug-core-50-a-backlog-is-shed-again.md). |
| 42109 | Freshness and availability, before any fault | Three clusters started at once, and sealing fell 25 s behind. |
| | 732 wrong verdicts | [feed-32](bug-feed-32-punctual-reports-called-future.md). Fixed. |
| | A total that was 66 under the checker's | The checker took 127 phones for sure whose only reports were `inaccurate`, and may have missed their epoch. It allows for that only in a fault that it knows of. Not changed. |
| 42205 | 99.3% were acknowledged, before any fault | A build shared its cores as it started. Then core-50, which is open. |

Each of the three passed once more on b5a410a2. With quieter cores, that shows little of the fixes; their tests do.

## Other runs

| Run | Result |
|---|---|
| `chaos --network` with a rolling restart, seed 42301 | Passed |
| `chaos --network` with an overload and then two dead producers, seed 5 | Passed. The worst coverage was off by 0.015. |
| 200,000 phones, and one of two consumers closes for 70 s | A coverage of 0.502, where the count was 0.509 of the one before |
| 4 million phones, of which 6% switch off in each of ten epochs | 1 in all of 300 areas |

## The exceptions

`UnseenLossesTest` plays nine pairs of runs with the same input. `BlurredLossesTest` plays three whose input differs, and of which storage is told the same. So those three are not losses that *nobody* could see:
the holdback hides two, and the bound on the tables' memory the third.

Reading the rule found a fourth of that kind. It allows 1% of bad *rows*, and under an hour's carry those can be all that a fifth of the phones send.
If their phones can be read, a feed could tell. Suspecting every dirty source instead would make it incomplete whenever more phones switch off, as on any evening. Neither was built.
