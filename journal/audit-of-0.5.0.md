# An audit of 0.5.0's tests, limits and coverage

A model that wrote none of the code read the changed lines of the tests and checkers, from 6aa3ee5c to d5f4125a.
It ran only the lone crowd and the variants below. It judged fixes and limits by their journal files and tests.

## Changed tests

It found none that was loosened to hide a fault, and restored none.

| Change | Verdict |
|---|---|
| `PromisesIT`, `RenewalTest`, `JsonFaultsTest`, `LargeTableCopyTest`, `ShrunkenCrowdTest`, `PatchObserverTest`, the checker's rules, `chaos`'s surge | Stricter |
| `SavedDataIT`, `StandInTest` | As strict. Version 5's `reopen` comes after the answers are compared, and the election is only setup. |
| `ClosedPlacesTest`'s follower, `RecentFixesTest`, the quick forecasts' tests | Deleted with what they tested |
| `PaceTest`, `LoadShedderTest` | They pin a new formula, so they can't be compared. `ScarceCoresTest`, which holds the promise, is unchanged. |
| `GatheringCrowdTest` | It has four more tests. But its old ones now spread the phones evenly and ask for a square, where they had one cell and a circle. |
| `partner.py` | As strict. It passes over only a drained gateway. |
| The record's scan | As strict on the old loads. With coarse fixes it may allow two values of `max`, and with excluded ground only bounds. |
| `overload.py` | Its heap doubled in 781d64e8, so runs before and after differ in that too. It checks nothing. |

**Seed 42109's total** is most likely the checker's fault. `inaccurate` does not say whether a report was tallied, and `CarryModel.isUnknown` doubts a punctual one only in a known fault.
Starved cores are none. The 66 phones that were short are within those 127. The record was not read again.

## Bugs and limits

The fixes of feed-2, cover-31 to 34, est-53 and est-61 go to the cause. est-60's errors are fitted, and held on new seeds.
cover-30's bound does not cover a lost table, and cover-35 has the same symptom. est-62 is not fixed: on 0adb775d, the ranges of 330 and of 520 phones each held in 0 of 20 epochs.

No open bug loses confirmed data. est-62, cover-35 and cover-36 give confident wrong answers. core-6, 16 and 50 and ops-13 cost time or availability. The rest are of privacy and trust.

Three limits fall short of the rule. A hidden fast clock and a cut CSV are true limits, but the answer does not say what it can't know. The range for phones with no position stops at twice the area's share, though `max` holds.
The evidence for roads, network cells, a crowd's leaving, unrelated names and excluded ground was not read again.

## P3's replacement

| It must hold that | Verdict |
|---|---|
| The checker works out `complete` | Not wholly. It has no rule for `no-fix`, `lapsed` or how long `lost` holds. `refused` and `carry-too-short` have no load or planted bug of their own. |
| Only losses that nobody can see read `true` | No. In three listed cases the input differs, and `complete` is `true`. `UnseenLossesTest` has nine pairs of runs for the 16 cases with the same input. |
| Healthy feeds read `true` and 1 | Yes in the recorded runs, but for core-50's shedding on starved cores |
| `coverage` is right to 0.02 or 0.05 | No: cover-35. It can also be `null` for a moment after an overload, where a number is promised. |

## Variants of a file of places

61 of a CSV and 48 of GeoJSON went through `place add --dry-run`. 55 gave the expected result, 19 changed a name on purpose, and 35 were refused with a message. None crashed.
GeoJSON with a comment line or a Markdown fence is only called "not GeoJSON", with no line. The command prints no outline, so that sweep alone can't see a misread number. So each file was also read by `PlaceFile`, and all that it took gave the clean outlines.

## The last checks

These ran side by side on commit 4001243a, after the audit.

| Check | Result |
|---|---|
| `chaos --full-size --exclusions`, and `chaos --seed 50108 --once-each` | Passed |
| The clients' record, seed 50109, with five proxies in sites | No promise broken |
| The planted bugs | 37 of 38 were caught. **`P3-know-no-loss` was missed:** its run, on busy cores, had no complete count or coverage to check. It was not traced or run again. |
