# api-11: no alert when a busy place loses its feed

**Found** by a tester, which is a model, on 0.7.0. A hall with 960 phones and a limit of 1,000 is `possible`. One of two feeds was killed, and the crowd grew to 1,500.
The webhook heard nothing in 150 s. With 400 phones at first, the `incomplete` alert came.

**Cause.** A state is the first of a list that holds, so `above` and `possible` hid `excluded`, `unknown` and `incomplete`, and `excluded` hid `incomplete`. Only a change of state was sent.
The same hiding had three more effects. An `incomplete` alert that began in `possible` never ended. One got "counts are complete" when its place became `above`.
And one open alert, shared by all places, hid every later fault.

**Fix.** What a count lacks is its own fact: `present.lacks` has `phones`, `ground` or both, in any state. It is debounced by `for`, from the same readings as the state, so any gateway gives the same.
A change of it is an event. The pager sends its alert again, with a `repeat`, when places join over a minute after the last message.

**Considered.** Putting `incomplete` before `possible` in the list would hide a warning behind a doubt. Sending `complete` undebounced would page for one doubtful epoch.

**Tests.** `DebouncedWatchTest.aFeedThatDiesIsNewsThoughTheStateStaysPossible` and `soIsAnExclusionThoughTheStateStaysAbove` failed before the fix.
`aFeedThatDiesInACrowdGivesNoAllClear` now also demands the event that says so. `PagerTest` has `oneDeadFeedDoesNotHideAnother`, and seeded runs through all states, with restarts; those were written with the fix.

**Cost.** A client may get an `above` event twice in a row.

The tester's script passed on the fix, on real processes.
