# feed-27: a part of the input that could not be read gave exit 0

**Found by** a model, trying inputs that no script had.

**How it showed.** Two files were joined. The second had times with no offset, or semicolons and no header. 800 of 900 rows were `invalid`, and `feed` exited with 0. Alone, that file gives exit 2.

**Cause.** `Losses` took every `invalid` row for a bad one, as long as any row was read.

**Fix.** `RowParser` tells a row that lacks a value from one that is written in a way that it does not read. A damaged name, such as `3.9347121E+11`, is of the second kind; the first fix missed that. 100 such in turn fail the run, as do 100 anywhere that only need `--zone`.

| Option | Why not |
|---|---|
| Fail on a share of `invalid` rows | Real files have many with no phone or position, and none of those is a report. |
| Stop at once | A live feed would end for a passing fault upstream. |

**Tests.** In `LossesTest`: `aPartThatIsWrittenAnotherWayIsALossButBadRowsAmongGoodOnesAreNot` and `manyRowsThatOnlyLackAZoneAreALossWhereverTheyStand`. `rowsThatLackAValueAreNoLoss` holds the other side.

**Limits.** Unreadable rows that stand among good ones are taken for bad rows. Each has its verdict, and the first 20 their causes.

A single good row then hid such a part. `OddPart` now asks only that the unreadable rows outnumber the others by 100 ([feed-8](bug-feed-8-units-misread.md)).
