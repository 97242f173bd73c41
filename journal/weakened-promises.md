# Promises that were weakened, and which are back

A reading of the history, by a model, found ten places where a promise had been reworded to ask less, between 0.3.0 and `3e19f53`.
Each was weighed again for 0.4.0. A promise went back if it holds now. If it doesn't, and the brief asks for it, it is among the README's [known issues](../README.md#known-issues).

| | It had been | It became | Now |
|---|---|---|---|
| H1 | `coverage` shows what a fault kept out, always | To 0.02, for 8,000 phones, and not after the proxies have forgotten their phones | That exception is gone: `coverage` is `null` then. It is also `null` at [the edge of a loss](bug-cover-4-a-loss-spread-over-its-district.md) or in an uneven one, which is a new exception. The 8,000 stays, since the missing are held back like any count. |
| H2 | A region has k users who were really in it | k phones whose newest report puts them there | Stays, since the proxies know only reports. It falls short of the brief for a few regions in a million: [leak-10](bug-leak-10-limits-of-privacy-and-keys.md). |
| H3 | Nobody is counted twice or dropped; the true number is within `min` and `max` | Counted at most once; the bounds are of phones that have a position | Both halves are back, the second for counted phones that have a position. Nothing can bound where the others are. |
| H4 | The range holds the truth nine times in ten | It is meant to | Back. The cases in which it misses are known issues. |
| H5 | No exception | `coverage` may miss a shed phone that has switched off | Back. After shedding eases, `coverage` is `null` for a carry. |
| H6 | 99.5% of reports are acknowledged, the sparse aside | The inaccurate and outside ones aside too; carried phones may be forgotten beyond the budget | Stays. Those two refusals are the report's own fault and no outage. The brief promises nothing beyond the budget. |
| H7 | A sparse report is refused | Its phone still adds one to the total | Stays, and falls short of the brief: [leak-7](bug-leak-7-sparse-positions-are-still-used.md). |
| H8 | A closed answer never changes | Unless lost data is declared a gap | Stays, and falls short of the brief. It takes three lost disks, and the other choice is an error for good. 0.4.0 also [corrects](../CHANGELOG.md#closed-answers-that-are-corrected) answers that were wrong. |
| H9 | CAMARA gives no data at a `coverage` under 1 | Under 0.99 | Stays. The brief has no CAMARA, and the estimate's range allows for the missing. |
| H10 | A named place is counted better; the forecast beats "the same as now" around a moving crowd | Without "better"; only in a city of millions | The forecast's claim is back. "Better" is not: [est-7](bug-est-7-ranges-that-miss.md). |
