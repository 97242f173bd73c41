# cover-51: a dead feed's crowd reads complete, if it had just moved

**Found by** a model tester of release 0.5.0, with moving phones. **Open.**

**How it shows.** A source's 9,000 phones drive to the next tile, and then its feed dies. That tile reads 0 and `false` at first. An hour later, or as soon as all proxies restart, it reads 0 and `true`.

**Cause,** by reading. The ledger takes a source's ground once in five minutes, unless its size changes (`Shares`). Ground that it reached since is known only from the absent phones in the proxies' tables.

**Test.** `OldLossesTest.aCrowdThatMovedBeforeItsFeedDiedIsMissedAfterARestart`, marked.

**The fix to try.** Add such ground to the ledger's baseline when it is first seen.
