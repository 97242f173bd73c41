# test-22: the checker passes when a check had no work

**Found by** a model that read the journal, the manual and the history of release 0.5.0.

**How it shows.** The planted bug `P3-know-no-loss` [was missed](audit-of-0.5.0.md), since its run gave the check of `coverage` nothing to check. CI runs no planted bug.

**Cause.** `SeedOutcome.passed` looks only at findings. The checker demands a `coverage` only once an area has read complete, and can strike before that.

**Fix.** A run fails if a check that it was meant to give work had none. Every run must check answers and their repeats, and freshness and availability unless it is `--safety-only`.
With `--once-each`, each fault of a feed, and an overload, must also give work to the check that it is for. Such a run waits up to 30 s for both well-behaved sources to be complete before it strikes.

**The missed bug had another cause.** A coverage was demanded only for the whole area, which the unruly feeds keep from ever being complete, or inside an even loss. Four runs with those feeds demanded only 1 to 3.
Now, if a stopped feed is a run's only fault, every short area of 8,000 phones that was complete must have a coverage, unless it is withheld for cutting an uneven loss. The run that had demanded 1 demands 14.

**Tests.** `SeedOutcomeTest`. `PlantedBugsIT` runs that bug, with the unruly feeds, and one more in CI. It fails if any patch no longer applies.

**Cost.** A run with too few phones for a coverage now fails with those faults.

## All 38 planted bugs, on `386a1fa2`

36 were caught, and two missed. Neither miss was the checker's: a later fix had given the product a second way to the answer, so the patch no longer caused the wrong one that it describes.
The figures compare each epoch's `complete` and `coverage` for the whole area with the record of its phones.

| Patch | What the old one did | Why | The new one |
|---|---|---|---|
| `P3-ignore-a-break` | The source stayed complete, but every area that lacked over 2% read `false`, and mostly had a right coverage (0.6973 for 0.6921). The run failed P3 only in other ways. | Since `e5e1ed62`, `Shortfall.addInterrupted` misses the phones that ran out in an interruption even while their source is complete. | Leaves those phones out of the interruption's count, which both ways read. Counts that lack 4% to 31% pass for whole. |
| `P3-miss-too-few` | Coverage was off by 0.016 to 0.018, within the promised 0.02. | Since `e029c26d`, `MissingPhones.addEntered` made up half of what the patch took off. Without that step, the old patch was off by 0.036, and caught. | Takes the same 15% off after that step. Coverage is off by 0.036. |

Their descriptions, options and expected words are unchanged, and so is the checker. Both were caught in two runs of two, the second on `acdfcdcd`.
So was `P3-wait-for-a-replaced-run`, in one run there, after it had moved with its code. The other 35 still apply, and were not run again.

With either patch, `P3-ignore-a-break` also gave "coverage is null with no cause" in the epoch in which the feed came back, in all four runs whose findings were read in full.
With no patch, the same fault never did, in nine runs (eight of seed 1, one of seed 2). Three passed. Six were starved of CPU on purpose, and broke only freshness or availability.

**A false alarm.** One run of the old `P3-ignore-a-break`, among three on six cores, had findings before its fault, while its western feed ran late.
Two epochs stored at least 9 and 6 phones fewer than the record gives them (P5), and coverages were up to 0.09 too low.
The patch changes no stored count. The six starved runs were meant to repeat this, and did not.
The run's record [shows that both findings were the checker's mistakes](bug-core-52-two-short-totals.md#the-same-mistake-beside-a-late-parcel), and names the phones.
