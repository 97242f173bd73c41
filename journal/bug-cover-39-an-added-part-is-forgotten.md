# cover-39: an added part is forgotten when it dies

**Found by** a model tester, on a real cluster.

**How it showed.** Part 2/3 joined 0/2 and 1/2, and died. Its 9,000 phones read 0, and `complete: true`.

**Cause.** The number of parts was the highest that a running feed declared, and parts beyond it were dropped.

**Fix.** Such a part is kept until the others have its phones, by the rule of [cover-37](bug-cover-37-a-dead-feed-is-taken-for-replaced.md).
Letting only the operator drop it would be simpler, but every move to fewer parts would then read `false`.

**Test.** `ExpectedFeedsTest`.

**Cost.** To drop a part with its phones, restart the others with a smaller total, and also retire the source.
