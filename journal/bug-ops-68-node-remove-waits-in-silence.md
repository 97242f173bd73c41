# ops-68: after a killed replay, `node remove` waits in silence

**Found** by a tester, which is a model, on 0.7.0, twice. Under the feed clock, `feed` was killed in the middle of its input. `node remove proxy-1 --force` then did not return, and `status` said only "draining".
With the input ended it returned in 7 s. On real processes it showed again, and printed "proxy-1 is draining" every 3 s. **Fixed.**

**Cause.** A proxy is drained only once it holds no open epoch, and under the feed clock only a feed closes one. Nothing said so, and `--force` still drained a ready node.

**Fix.** Once a replay has published nothing for 10 s, the command says what it waits for, and what to do. With `--force` it goes on, as it does for a proxy that is dead: the open epochs' other holders have their reports.

**Test.** `NodeChangesTest.aDrainThatWaitsForAStoppedReplaySaysSoAndForceEndsTheWait`. On real processes, the same removal then ended within 35 s.

**Left.** `status` still says only "draining".
