# leak-48: faults let one phone change what others add to flows

**Partly fixed.** **Found by** [the review of flows' privacy](flows-review.md#what-it-does-not-cover), which is a model's, by reading.

| Way | Now |
|---|---|
| When memory was short, a shard's log was dropped if its exact bytes passed its visitors'. One phone could tip that, and only the partial shards showed it. | Fixed. All logs are dropped if memory is short twice within an hour, which the places' `since` shows anyway. |
| Short memory renewed the places' rations, and those decided which visits flows saw. | Fixed by [trails](flows-trails.md). |
| Shedding cut a visit in two, and a failing source ended it 90 s sooner. | Fixed. A visit goes on, or ends where its report ran out. |
| `throng_flows_bytes` rose by 48 as a phone entered a place. | It is in whole mebibytes. |
| A phone can tip the share that is shed, and shed phones miss stops. | **Open.** `FlowSweepTest.theShareThatIsShedChangesNoLeg` is marked. |
| A new id, or a day that a new time zone cuts short, has a ration of its own. | **Open.** The guarantee is stated for one id and one local day. |

**Cost.** Where flows outgrow the visitors, places forget their visitors a few times before the logs go. Where visitors alone fill the memory within an hour, the logs go too, however small.

**What is left to try.** Shedding drops reports before any table, so flows can't have them. Counting only the phones that were never shed that day would leave one public number, at 60% of a day for one cold start.
Spending the ration by UTC day as well would stop the time zone's second ration. Neither was built.
