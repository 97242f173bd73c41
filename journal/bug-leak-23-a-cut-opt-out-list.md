# leak-23: a cut opt-out list passes for whole

A list with neither `# begin` nor `# end` is taken at a start, even if its export failed halfway. The phones beyond the cut are then sent.

It [was a limit](opt-outs.md), since a cut list is also a shorter one. A reviewer, a model, moved it: nothing says that the list may be short, and a fix is possible.

**The fix, not built.** Refuse a list with no `# end`. No release has taken such lists, so nothing would break. Its cost is that a plain export is refused until that line is added.

**Test.** `OptOutListTest.aFirstListWithNoMarkOfItsEndIsRefused` is expected to fail.
