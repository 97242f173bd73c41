# cover-23: as a feed's second silence ended, a short count read whole

**Found by** the `v-record` tester, a model, on real processes.

**How it showed.** A feed was silent for 26 s, about 30 s after an earlier trouble. In the epoch in which it returned, 7,516 of 8,595 phones read coverage 1.
It showed again with no server at fault: a JSON feed that was silent for 26 s, well for 34 s, and silent for 26 s. The first silence read 0.881 for a true 0.876.

**Cause.** A silence shorter than a carry never started a trouble again, lest a source that sends in batches fail for ever. A trouble also made a steady source new again, so the next had to silence 5% of its phones, and a hole was not seen at all.

**Fix.** Every silence or hole starts the trouble again, unless it has silenced phones and the source has not been well lately. A steady source stays steady through a trouble.

| Option | Why not |
|---|---|
| Start again while many phones are absent | Those that have switched off gather while a source fails, so one that sends in batches would never be well. |
| Start again if many more are absent than in the last epoch | The ledger has no field for that number, and the first silence's phones come back just as the second's run out. |

**Tests.** `RepeatedTroublesTest.aSecondSilenceShowsLikeTheFirst` failed before. `RandomFeedsCoverageTest` repeats silences at random, beside lags, next runs, mirrors, copies and restarts. It runs the real scan and judging on modelled feeds.
Of its 200 seeds, 17 had a coverage that was too high before this and [cover-22](bug-cover-22-a-rewound-run-reads-as-a-copy.md) were fixed. Of 3,000, five are marked, for limits that [cover-12](bug-cover-12-regressions-of-the-new-coverage.md), [cover-16](bug-cover-16-a-short-silence-reads-whole.md) and [cover-18](bug-cover-18-a-next-run-that-refuses-everything.md) name.

**Cost.** A steady feed that turns to batches, with a break that silences phones, is failing for ten minutes, and one whose times have holes, or that is new, for 150 s. Those who switch off meanwhile are missing.

**What stays.** A source whose silences go on for longer than that, with never a carry between them, is taken to send in batches. Its trouble then lapses once in about five delivering epochs, and that epoch can be short at coverage 1.

**Closed by [named sources](named-sources.md).** A hole over `max-delay` always counts, and a shorter one is held to the median of the last five epochs, which rare silences don't move (`SilencesTest.silencesThatRecurNeverBecomeAHabit`). The tests named above this paragraph went with the old design.
