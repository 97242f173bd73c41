# A review of the checker's rules

These verdicts are a model's, and from reading: nothing was built or run. The reviewer wrote none of this code.
It compared twelve of the checker's files at commits eaba275c and 9f8007d3, beside [the promises](../docs/promises.md) of both.
Each says what the checker would let pass, not that the servers do it.

## Looser, with no changed promise behind it

These have since been [restored](restoring-the-checkers-rules.md), but that poor fixes still bear out a patch's `missing`. A manifest's parts, at the end, now have rules.

| File | What would now pass | Note |
|---|---|---|
| `PatchCheck` | A patch with 1 to k - 1 `missing` phones, if k have ever been in it. Only `present` must still be 0 or at least k, and the test `noListedNumberIsUnderK` is gone. Nothing here holds `missing` or `lapsed` to a holdback, so a true "1 missing" in a busy tile passes. | The proxies now share out guesses, which may be under k, so the old rule can't just be put back. But P5 asks as much as before, and this undoes part of [test-13](bug-test-13-the-checker-excused-too-much.md). |
| | A patch that is listed with only its state, however few phones have been in it | The check's description says so. P5 did not change. |
| | A patch that reaches k only with phones whose fixes were poor | This follows the product: the proxies now [learn roughly where those are](declarations.md). |
| `CountCheck` | Forecasts with `earlier_days: null` that differ, between gateways or askings. If all were so, none would be compared. | [The API](../docs/reference/api.md) states the case, and P4 is only of closed windows. But promises.md still says "Gateways agree on forecasts", with no exception. |
| `CoverageCheck`, in part | On a running cluster whose catalog already has sources: a needless `false` with a `null` coverage, in every epoch and with no fault. Under 8,000 phones, any coverage. | Its successor skips the rule there (`Ground.UNKNOWN`). promises.md lists the cases in which it allows either answer, and not this one. A short count must still say `false`. |

An earlier reviewer's edit of `PatchCheck`, in c2e93fd1, is sound and only stricter: a patch with only lapsed phones now needs k too. Its test would fail without it.
The three losses above came before it, in b2859448. That also added rules: districts need k, the total is the stored one, and `present` is held back.

## Looser, because a stated promise or rule changed

| File | What would now pass | Stated in |
|---|---|---|
| `CoverageCheck`, now `CompletenessCheck` and `CountedCheck` | An uneven loss's coverage that is off by 0.05, not 0.02. One in 20, and one more in each run, may be off by any amount. A short area's `null`, unless the area lost over 2% and is inside an even loss or is the whole service area; even then, if it was never complete or a source may have grown. A needless `false` where the record leaves the rule open. The rule that 99% are counted is unchanged. | P3. The "one more" is the checker's own. |
| `CarryModel` | A coarse fix that counts where it is spread to. A position over 30 s old that stops moving. Either one withheld. An opted-out phone in no count, and an excluded position only in the total. A shed phone's earlier report that counts again, under a carry of over 30 s. But for the withholding, these are demanded, and not just allowed. | P3, P5, P8 and [feeds.md](../docs/guides/sending-reports.md#overload) |
| `PlaceCheck` | One visit beyond a phone's ration each time that it returns from being shed. A place that lacks a phone which has been on excluded ground. The check of notes is new. | [counts.md](../docs/reference/counts.md), and P8 |
| `ReportCheck` | The verdict `excluded`. `ExclusionCheck` runs beside it, and fails a wrong one. It takes positions as `CarryModel` does. The check of vague phones is new. | P8 |
| `ServiceCheck` | `excluded` reports are left out of the 99.5%. | "available" |
| `RouteCheck` | A density whose present hour ends at any epoch that the gateway's answers just before and after allow. Empty CSV cells for withheld zeros, and CAMARA's "no data" for an incomplete window, are demanded exactly. | [camara.md](../docs/reference/camara.md), and [the API](../docs/reference/api.md) |

## As strict, or stricter

| File | Why |
|---|---|
| `Findings` | Every finding still counts. Only the grouping of examples changed. |
| `LeakCheck` | It no longer searches text for the id 0, which stood for "no hash". The binary search already skipped it. |
| `ReadBackCheck` | Stricter. Reads of summaries and cells now fail, and reads of places have the same rules. |
| `TrafficCheck` | The headcount's check went with that field. Catalogs are now checked too. |

One gap is new, though no rule was removed. A manifest now has parts, and `TrafficCheck` takes any that is well formed.
Nothing in the fault run holds `IN_BLANK_TILES`, `NO_VELOCITY_PATCHES` or `POSITION_DOUBT` to k or a holdback.

`SourceModel`, `Assignment` and `CatalogCheck`, on which some of these rest, were not read.
