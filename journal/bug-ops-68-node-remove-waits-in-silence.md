# ops-68: after a killed replay, `node remove` waits in silence

**Found** by a tester, which is a model, on 0.7.0, twice. Under the feed clock, `feed` was killed in the middle of its input. `node remove proxy-1 --force` then printed nothing in 120 s, and `status` said only "draining".
With the input ended it returned in 7 s. Under the wall clock nothing held it up.

**Cause,** from reading. A proxy is drained only once it holds no open epoch, and under the feed clock only a feed closes one. No problem is listed for that wait, and `--force` still drains a ready node.

**Open.** No fix was tried, and no test shows it. Run the feed to its end first.
