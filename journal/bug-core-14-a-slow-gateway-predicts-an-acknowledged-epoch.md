# core-14: A gateway on slow links answers an acknowledged epoch with a prediction

**Found by** the `record` tester, a model.

## How it showed

With 450 ms each way between a gateway and storage, a question that named a just-acknowledged epoch got `closed: false` and the numbers of the epoch before, in five epochs of five.

## Cause

Under the wall clock the gateway asked storage first only once the next epoch was due, by the storage servers' clocks. It read those over the same slow links, so the guard came on late by the very delay that it was for.

## Fix

The clock is gone from the rule. Allowing for the delay would not have been enough: the proxies keep a time of their own, which is ahead of every clock for minutes after the clocks step back.
Both clocks now use the feed clock's rule. A question that names a time after the newest known epoch waits for a round of calls to storage that began under 50 ms ago, and proxies acknowledge 50 ms after publishing.
A window with one absolute end and one relative end had escaped the guard, and no longer does.

## Test

`FaultTest.norIsItOverSlowLinks`. Its case with clocks 9 s behind fails without the fix.

## Costs

Every verdict takes 50 ms longer. Future windows in absolute times, which CAMARA's are, wait for one round trip to storage, shared by at most 20 rounds a second. Windows from `now` do not.
