# cover-35: `coverage` is far off after a surge and the loss of two proxies

**Found by** a model, [checking the scan by address](checking-the-scan-by-address.md). It was seen in one run, which has not been repeated.

```sh
./throng chaos --seed 77105 --phones 170000 --epoch 4s --exclusions --duration 100s
```

**How it shows.** The rounds were a clock jump, an overload, another clock jump, an isolated storage server, and the kill of two proxies of three. That came 18 epochs after the overload began.
Of 57 coverages of uneven losses, 11 were far off, which breaks P3. Nothing else was broken.

| Epoch | `coverage` | Truth |
|---|---|---|
| That of the kill | 0.12, 0.93, 0.90 and 0.88 | 0.72, 0.83, 0.79 and 0.72 |
| The next seven | 0.162 to 0.167 | 0.967 to 1.000 |

**Cause.** Not known. A sixth is what [cover-30](bug-cover-30-coverage-after-a-surge-on-a-faulty-source.md) gave, when a baseline still held a surge's phones.
Its fix bounds a loss by `Baseline.mostLost`, and `NextState.hidesRows` lifts that bound for `table-lost`. That is a guess from reading, and does not explain the three numbers that are too high.

**Repeated** by a model tester: restarting the feed after a surge is enough. `SmallSignsTest.aSurgeThatHasEndedIsNotMissedWhenItsFeedRestarts` gave 0.17 for 1.0, which confirms the guess.

**Fix.** A baseline that was taken under shedding, with far more phones than the source [usually has](bug-cover-37-a-dead-feed-is-taken-for-replaced.md), measures no loss that hides rows. `coverage` is then `null`.
It needs cluster version 6.

The same now holds for a surge that was not shed, if fewer of its phones were reporting by the baseline's epoch. `norIsOneThatWasNotShed` failed before.
That sign alone lost: a fault that begins late in the baseline's epoch gives it too, and 19 tests lost their numbers.

The three numbers that were too high are not explained.

**Run again** with the fixes, on three cores. The command above passed, but ended before its kill.
With `--duration 115s`, two proxies were killed 17 epochs after the overload. None of 56 coverages of uneven losses was far off, and the worst was off by 0.006. That run skipped its clock jumps.
The tester's script of a surge and two killed proxies still showed it once, on busy cores: one epoch just after the surge had a `coverage` of 0.19 for 1.0. That is not traced, and no test is marked.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. Baselines are gone. There is no `coverage` while a source that lacks phones has 15% more than usual, or after tables are lost.
