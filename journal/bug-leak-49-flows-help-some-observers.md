# leak-49: flows help some observers

**Open.** **Found by** [the review of flows' privacy](flows-review.md#is-any-observer-better-off), which is a model's.

After 30 days, an observer is rightly sure of a phone that makes every allowed leg in 39% of trials, where no cell shows it at all. For a rider that is 1%, and for a commuter none.

**Cause.** Each day spends ε = 2 anew, and days add up. The raised holdback takes nothing from an observer whom the cells tell nothing.

**Not tried:** a ration for a week or a month as well as for a day. It would drop regular riders' legs, which are most of what flows count. `ObserversTest.flowsProveNoHabitThatTheCellsHide` is marked.
