# feed-62: a plan was keyed by the wrong column

**Found by** a tester, a model. FlowKit's table has `cell_id`, a serial number, and `id`, which events name. Phones were counted 19 km away, and `feed` exited with 0.

**Cause.** Of two usual names, the more usual won in silence. Nothing let the user choose.

**Fix.** All columns that could hold the cell, its operator or its area are read. Where only one has a value, as with `lac` and `tac`, that stands. Where two differ, the plan is refused, and `--column plan.cell=NAME` settles it.
Refusing by the header alone was rejected: plans of several radios leave one of the two blank in each row. Trying both columns against the events was rejected too, since serial numbers match small ids.

The same silence let a default stand in for a column of an unknown name: `--cell-range` for `max_range`, or a full circle for `azimuth_true`. Such a name now refuses the plan, if nothing else holds that field.

**Tests.** In `CellNamesTest`: `theUserSaysWhichOfTwoColumnsIsTheKey` and `noGuessTakesThePlaceOfAColumn`.

**Cost.** A plan with a row's number in `id`, beside `cell_id`, was read rightly and now needs the option.
