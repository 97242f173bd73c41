# core-13: A feed or a phone whose clock is ahead of the cluster's

**Found by** the `nodes`, `proxies` and `record` testers, all models.

## A running feed, after the clocks step back

The cluster follows a step of 9 s by 50 ms a second. A feed kept the latest time that it had heard, less a millisecond an answer, so it stayed ahead for about 45 minutes.
It put reports that were on time into the next epoch, where they took 22 s to count. With 2 s epochs the proxies refused them all as `future`.

What a feed has heard now fades by one part in 18 of the time since, which is a little faster than the cluster can drift. While answers are prompt, that changes nothing. If all are held up, the feed's time falls behind by at most 56 ms a second.

`FastClockTest.aRunningFeedFollowsTheClusterAfterItsClocksStepBack` shows it.

## A phone that is 8 s fast

Its report was dated in the next epoch, waited for that epoch, and was counted up to 20 s after it was sent.

Now a feed puts a report into the open epoch if its own begins more than 2 s later. The report keeps its time, so it stands in its own epoch too, and the newest report still wins.
Its verdict names the earlier epoch. Proxies take rows that are dated up to the end of the next epoch. Two other ways lost:

| Change | What it breaks |
|---|---|
| Date the report now | A redelivery would get another time, and pass for a new report. |
| Refuse it as `future` | It is lost, where it was only late. |

`FastClockTest` has both cases.

**Cost.** While the cluster's own clock is over 2 s behind, reports with the right time count one epoch early as well. A new feed needs new proxies, which would otherwise call such rows `invalid`.
With a `carry` of under half an epoch nothing changes, since a row that missed the earlier epoch could not be sent again. A client of the wire format must move such rows itself.
