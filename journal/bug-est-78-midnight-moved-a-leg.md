# est-78: midnight, a first day or a redrawing gave riders the wrong station

**Fixed** from cluster version 8. **Found by** a tester, which is a model.

**How it showed.** 1,000 rode from a, through b, to c, and were counted from b, as complete.

| When | Cause |
|---|---|
| The trip began before midnight, and ended after 02:45 | Yesterday's log, which had the visit, went at 03:00. |
| Across the first midnight of flows | No visit of the day before is logged. |
| From a's redrawing until midnight | The new drawing was not among the day's flow places. |

**The fix.** [Trails](flows-trails.md) are apart from the log, and take a new drawing for the day's place of the same id. `TrueLegsTest` shows all three.

**What is left.** A place that is retired and not drawn again is no station from then on, so its riders count from the next. Its own rows are not complete.
