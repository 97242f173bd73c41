# core-13: A feed or a phone whose clock is ahead of the cluster's

**Found by** the `nodes`, `proxies` and `record` testers, all models. The feed's half is fixed. **The phone's half is open.**

## A running feed, after the clocks step back

The cluster follows a step of 9 s by 50 ms a second. A feed kept the latest time that it had heard, less a millisecond an answer, so it stayed ahead for about 45 minutes.
It put reports that were on time into the next epoch, where they took 22 s to count. With 2 s epochs the proxies refused them all as `future`.

What a feed has heard now fades by one part in 18 of the time since, which is a little faster than the cluster can drift. While answers are prompt, that changes nothing. If all are held up, the feed's time falls behind by at most 56 ms a second.

`FastClockTest.aRunningFeedFollowsTheClusterAfterItsClocksStepBack` shows it.

## A phone that is 8 s fast: open

Its report is dated in the next epoch, is taken for that epoch, and is counted up to 20 s after it was sent. Any lead of over about 3.5 s can break the 15 s.

Two promises meet here. A report counts in the epoch of its own time, and a report is counted within 15 s of being sent. No change was tried, because each breaks something that feeds rely on:

| Change | What it breaks |
|---|---|
| Date the report now | A report would count in an epoch before its own time. A fast phone's newer report could tie with an older one. The checker's model would have to follow. |
| Refuse it as `future` | It is lost, where now it is only late. |

`FastClockTest.aPhoneWhoseClockIsFastIsCountedInTime` is marked as expected to fail.
