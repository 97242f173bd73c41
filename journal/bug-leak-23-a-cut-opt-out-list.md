# leak-23: a cut opt-out list passes for whole

A list with neither `# begin` nor `# end` is taken at a start, even if its export failed halfway. The phones beyond the cut are then sent.

It [was a limit](opt-outs.md), since a cut list is also a shorter one. A reviewer, a model, moved it: nothing says that the list may be short, and a fix is possible.

**Fix.** A start refuses a list with no `# end`, and `# begin` is now a plain comment. Names may follow `# end`, so that one can be appended.

**Cost.** A plain export is refused until that line is added. No release has taken such lists.

**Test.** `OptOutListTest.aFirstListWithNoMarkOfItsEndIsRefused`.
