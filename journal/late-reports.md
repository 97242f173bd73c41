# Reports that come late

## The problem

A report belonged to the epoch that held its time, and that epoch closed a second after its end. Real phones are seconds late. Reports 2 to 5 s late were
25% refused. With reports 1 to 7 s late, wandering timers and one in eight lost, 61% of a crowd was counted, and `coverage` said 1. The proxies never saw
most of the refused reports, since the feed library refused them first, so no metric showed it either.

The proxies' half of the cure is to keep each phone's newest report. This entry is about the feeds' half.

## Who moves a late report

| Option | Why not, or why |
|---|---|
| A longer grace | Every second comes out of the 15 s promise. Seven seconds of lateness don't fit. |
| The proxy moves a late parcel to the open epoch | A parcel is resent through any proxy, and two that disagree about the time would put it in two epochs. The feed would not know which epoch to ask about. |
| **The feed picks the epoch** | A parcel still has one epoch and one name. A row needs only its own time, 4 bytes more. |

The feed keeps a report in its own epoch until 0.3 s before that closes: it looks at the clock and sends every 0.1 s, and the rest is for the network. A wrong
guess costs one more send and no report, so the margin needs no tuning. A test sends a report every 10 ms across the close, and all 400 are counted.

## Sending again

The newest report wins, so a second send can't count a phone twice. So a parcel that a fault kept out of its epoch goes into the next. A feed that was
cut off for 22 s had every report of that time counted.

- **It waits for the ruling**, unless no proxy can have the parcel. Sending at the close would be a second or two sooner, but a parcel that had got in
  after all would then be called `duplicate`, and its acknowledgement lost.
- **Not after an overload.** That would add one epoch's excess to the next.
- **The first time of sending is kept**, so a benchmark sees the extra epoch in its latency.
- A feed used to say that it was done once it had its receipts. It may now send after that, so under the wall clock it says so only with its last verdict.

## Reports that can't be counted

A report from outside the service area has to reach the proxies, or a phone that left would be carried for 30 s more. A poor fix has to reach them too, without
its position, or the total would show who has poor reception.

That nearly broke replays. `feed` moves the feed clock with its rows, and had refused these first. Once they were sent, a file with latitude and longitude
swapped would have closed every epoch that its own correction needed. So such rows wait beside the others, go out only if time reaches them, and never move it.
They count towards the replay's window too, so that a national file fed to one city's cluster stays in bounded memory.

## Counting the late

Progress goes to every proxy, so a total in it would be counted five times, and each proxy would have to remember each feed's last total. JSON requests send no
progress at all. So a feed tells one proxy what is new, once a second at most. A failed call loses its numbers, which an alert can bear.

## One source for a JSON client

A feed's name was 64 random bits. Half now name the source. With 1,000 requests of one certificate in an epoch, 32 random bits would clash once in 10,000
epochs, about daily, and two requests would get each other's verdicts. So each proxy counts in a range of its own.

## Figures

5,000 rough phones each way, on a real cluster of five proxies. From the third epoch on, the share that was counted:

| Way in | Counted in each epoch | Reports overtaken (`duplicate`) | Refused as late |
|---|---|---|---|
| CSV through a pipe | 99.4 to 99.9% | 7.9% | 0 |
| JSON, twice a second to any proxy | 99.4 to 100% | 8.2% | 0 |

35% of the reports went into a later epoch than their own.

The caller's cost for a report, with no network, on a busy machine, as medians of three runs: 123 to 145 ns before, and 146 to 160 ns with the time, the choice of
epoch and the wider row. `send` took its lock twice, once to look for room and once to add. With one lock it is 122 to 133 ns, against 130 to 138 ns for the old
library in the same runs.
