# feed-1: One fast phone made a replay refuse millions of good rows

**Found by** the `feeds` tester, a model. A sorted recording of 200,000 phones for 40 epochs had one phone three minutes fast. 3,400,034 of
8,000,040 rows were refused as `future`, 17 epochs became gaps for good, and `feed` exited with 0.

**Cause.** A row that has waited for 4 million others is given up, so that the verdict file can go on. `Replay` judged an epoch's buffer by its first row,
the stray, and then refused the whole buffer, with the crowd that had joined it since. The buffers of `outside` rows had the same flaw. The exit code
looked at no `future` row, and let 1% of any other loss pass.

**Fix.** A refusal is of one row: `EpochBuffer.takeThrough` removes only rows that are themselves old. `Losses` decides the exit code. Any row that a fault
or an overload cost fails the run, and so do k different phones refused as `late` or as `future`.

[feed-26](bug-feed-26-a-thin-ending-depends-on-the-order.md) has the rule for fewer phones. A share of the rows was rejected, since one
wrong phone sends many rows, and a lost crowd can be under 1% of a long file.

**Tests.** `ReplayTest.aRowThatWaitedTooLongIsRefusedWithoutTheCrowdThatJoinedIt`, `LossesTest`.

**Cost.** A large city's file with k wrong clocks now exits with 1, though all its good rows were counted; `--from` and `--to` that fit the recording settle those beyond its ends.
