# cover-51: a dead feed's crowd reads complete, if it had just moved

**Found by** a model tester of release 0.5.0, with moving phones.

**How it shows.** A source's 9,000 phones drive to the next tile, and then its feed dies. That tile reads 0 and `false` at first. An hour later, or as soon as all proxies restart, it reads 0 and `true`.

**Cause,** by reading. The ledger takes a source's ground once in five minutes, unless its size changes (`Shares`). Ground that it reached since is known only from the absent phones in the proxies' tables.

**Fix.** While the tables have a failing source's missing phones, the ledger keeps their held-back places too (`Baseline.lastSeen`, cluster version 6).
That was not enough when the feed and the tables died together. So the ground is now also taken in every epoch up to a million phones, and less often in proportion above.

**Cost.** That census, whose time was not measured, and up to 6,144 more patches in the ledger for each failing source.
At ten million phones and 10 s epochs, ground that was reached in the last 100 s is still unknown if the feed and the tables die together.

**Test.** `OldLossesTest.aCrowdThatMovedBeforeItsFeedDiedIsMissedAfterARestart`. Each of its cases failed without its half of the fix.
