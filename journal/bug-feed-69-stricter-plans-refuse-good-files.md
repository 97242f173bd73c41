# feed-69: stricter cell plans refuse some good files

**Found** by a new tester, which is a model, in the fixes of feed-61 and feed-62. 0.7.0 read all of these rightly. None was misread in silence.

| Input | Cause | Now |
|---|---|---|
| A plan with `district`, `coverage_type` or `opening_date` | The name looked like a range or a beam width. | A name that ends in a word such as `type` or `date` is no measure. |
| The radio `3GPP-E-UTRAN-FDD` | It begins with "3G". | The name after `3GPP-` counts. |
| `5G NSA`, on its LTE cell | It was taken for NR. | It names no radio. |
| An ECGI, for a plan that has areas | The id had to give every part. | It may leave the area out, after a whole network, for a row that has none. |

`CellNamesTest` has these cases, and they failed first.
The first mend let such an id find a row of any area. The next tester showed that `222-1-10-`, a CGI with no cell, was then placed at cell 10 of another area, in silence.

**Still open,** each with a message, and each settled by `--column`:

- An event's `plmn` is taken for its cell's, as multimno has it. Where it is the subscriber's, or a shared mast's second, the event is `invalid`. `anEventsPlmnMayBeItsSubscribers` is marked.
  No rule on a row can be right. `mcc` 222, `mnc` 1, `plmn` 26201 and cell 8 is a German visitor at an Italian cell in one file, and an Italian at a German cell in another.
  Going by whichever is the plan's country would put the second on Italy's cell 8 in silence, which is [feed-61](bug-feed-61-the-wrong-cell.md).
- Events with both `rat` and `technology`, or both `eci` and `nci`, are refused. So are plans with both `cgi` and `ci`, or with `lac` and `tac` both filled.
