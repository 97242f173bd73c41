# leak-1: a place's `visits` left blank at an exact, constant threshold

**Found by** the `privacy` tester, a model.

**How it showed.** In 180 quiet named places, the epoch in which `visits` left blank was always one in which a new phone walked in
(162 of 162, where luck gives 18%). After a restart or `set k` on the same day, the count crossed the same threshold a second time. The first
crossing had revealed it, so an observer who knew all other reports was certain of 31 to 65% of one phone's stays.

**Cause.** `visits` is blank until the day's different phones pass a secret threshold, since a few phones can make k visits. `PlaceCloak` drew that
threshold at epoch 0, on purpose, so that it would be crossed once and the number would not flicker. The privacy argument covered the numbers and not the
decision to show them. A restart zeroes the count and `set k` raises the bar, but neither changed the draw.

**Fix.** The threshold is drawn at the epoch, like every other holdback. Whether `visits` shows now depends on the count only through noise that is partly
fresh in each epoch.

**Options that lost.** A new key after each restart mends the second crossing only, and leaves the marked entry. Deleting the gate lets one bus, which spends
no ration when it drives in, make a place show.

**Tests.** `PlaceCloakTest.theEpochInWhichVisitsLeavesBlankMarksNobodysEntry` (200 of 200 openings were marked before) and
`afterARestartVisitsLeavesBlankAtAnotherCount` (the two counts were equal for every secret).

The privacy study's `GateObserver` has both cases, and [the observers' entry](observers.md#finding-one-person-and-linking-two-reports) its figures.

**Cost.** Near the threshold, about 120 different phones a day, `visits` comes and goes. `min` and `max` already allowed for a blank at either end of a window.
No format changes, and no stored answer.
