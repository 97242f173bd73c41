# feed-22: A file whose every row was `inaccurate` passed for a success

**Found by** the tools tester, a model. A source writes `accuracy` -1 for "unknown". All 100 rows were `inaccurate`, and `feed` exited with 0 and no message.

**Cause.** A negative accuracy means "no fix", and `Losses` took such rows for no loss, even when there were no others.

**Fix.** If every readable row is `inaccurate`, `feed` names the possible causes and exits with 2.

**Test.** `LossesTest.anInputWithNoUsablePositionFailsAndNamesTheCause` failed before the fix.
