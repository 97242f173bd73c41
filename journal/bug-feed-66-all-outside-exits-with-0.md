# feed-66: a file that was wholly outside exited with 0

**Found by** a tester, a model. The manual promises 2 if no row is usable.

**Cause.** `Losses` asked that only of `invalid` and `inaccurate` rows.

**Fix.** `outside` rows count too. A file that seems swapped keeps its own message, and exit code 1. `LossesTest.anInputThatIsWhollyOutsideFails` shows it.

**Cost.** A file that only reports phones as gone exits with 2, though its rows were sent.
