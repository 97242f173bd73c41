# An hour's carry

## The problem

An idle phone tells its network where it is every 54 minutes, and `carry` stopped at five. Raising the limit is one constant. But about twenty rules used "a carry" to mean
"a short while", or took a phone that is dropped to be back in ten seconds. With the constant alone, `NetworkSourceTest` stayed incomplete for an hour after two epochs of overload.

## Shedding

The admitted arc turned once in 4,096 epochs, and a phone that joined it had no report to carry. In an hour it turns by 8.8% of the circle, so at a share of 10% nearly every phone had joined within the carry.
The sample then lacked idle phones, and nothing said so. Every dip of a wavering share also dropped phones for up to an hour.

| Option | |
|---|---|
| Turn more slowly, by the carry | Feeds and proxies must agree on the arc while the carry changes, and the bias only shrinks. Not built. |
| **Don't turn** | No bias, and a silent phone changes sides only when the share does. The same phones are shed in every overload, so an area's sampling error does not average out over days. |
| Drop shed phones, and scale up for a carry afterwards | What a short carry still does. After one epoch at a half, idle phones are short by up to a half for an hour. |
| **Keep them, uncounted** | `ShedSilentPhonesTest`: each of 29 wavering epochs counts exactly the admitted ones of 600 silent phones, and afterwards all 600. With dropping it read 120 for 125 as soon as the share rose. |

Tables that are full must still drop phones, so the sealer decides for each epoch (`keptShed`), from the inventories. A carry of 30 s or less drops them as before: they are back within it, and it frees memory at once.

The fixed arc chose other phones in the seeded tests, and one coverage read 0.711 for 0.734. That number was given while two deviations of its sample were within 0.02, so one in twenty could miss. It now takes three.

**Not done.** While shedding eases, the scan still counts every carried phone by side and plot. After a long overload that lasts a carry.

## Holes

A hole over `max-delay` held a source for a carry. Under an hour's carry most phones report many times, and only the idle ones are lost, minutes later.

| Option | |
|---|---|
| Hold for a carry | A restart of 30 s costs an hour. |
| Wait for 1% of the phones to run out | Phones that switch off do that. With a tenth switching off an hour, it took under four minutes. |
| Also overlook holes under 1% of the carry | Our first version. Losing 42 s of rows still made the source incomplete after those minutes, though by arithmetic 0.3% of its phones were out. |
| Subtract the usual rate of running out | A crowd that switched off an hour ago would hide a real loss. Not built. |
| **Bound the harm by the source's own silences** | A minute's hole is over a minute later. Ten minutes' holds for the carry. |

A phone runs out over a hole only if its silence before, the hole and its silence after make a carry. If the hole is under a third of that, one of the silences is over a third.
So the scan counts reports that end such a silence (`seldom`). Twice those, and the new phones, bound the share of rows whose loss keeps anybody out. Holes that are harmless alone are added up over a carry.
Our first sum kept the holes that had already counted, and each small jitter then began another hour.

The bound takes idle phones' timers to be spread over time. Phones that all report on the hour, in a hole that covers just that minute, would pass unseen.

A stall with its backlog needed no change: it leaves no hole.

## What else went by the carry

| Rule | With an hour | Now |
|---|---|---|
| A stray run or source is waited for | An hour incomplete after one test request. A stray of 200 phones stood for five minutes, and so was remembered for good. | Five minutes at most, and it must still be sending to be remembered |
| One undeclared request | An hour of `null` | Five minutes, and longer by as long as such requests came |
| A run that stops beside a newer one is brought back if the source loses 1% of its phones | Any evening does that, and the source then never completes | Over five minutes of carry, it goes by the phones that report |
| Refused rows are remembered only in the proxies' memory | A rolling restart forgets them | They also leave an interruption in the ledger |
| Each freeze adds up every epoch's refusals | 360 epochs of 1,024 parts, on the loop | 16 buckets |
| A raised carry | Complete once few reports were of new phones, which idle phones never are | An incomplete source settles anew |
| A place keeps a silent phone for four carries | Four hours | 90 s. Four carries still hold if that is less, so that a carry of 0 remembers nobody. |
| A place settles a minute after its `min_stay` | Too soon: a stay is proved by a report | A carry and 90 s, if the carry is over 30 s. Below that the minute stays, since closed answers rest on it. |

Left as they were: a new source settles for a whole carry, even if a topic's backlog gave it the last hour at once. With no reports at all, epochs become gaps after 128, the decisions that the ledger keeps;
the tables stay (`SilentThroughFaultsTest`). A carry that is a little too short shows only as phones come back, which can take most of an hour.

## Naming the carry

The time that phones were out is summed by the round carry that would have kept them in. The advice is the least that leaves 1% out.
That said `5m` after six minutes of a network's events, since no longer silence could have ended yet. Silences that fill three steps come from no timer, so while the longest are as long as half the watch, it says `1h`.

## The fault run

`chaos --network` scales silences to the carry, which is a minute, so positions pass the 30 s at which they stop and fall in doubt. With `--carry 1h` the idle phones report once, and every later total must hold them.
Its first run with an overload found four things:

| Finding | Whose fault |
|---|---|
| A region of weight 140 had under k witnesses | The cloak's: its secret threshold had no floor |
| A station had nearly more visits than its phones could make | The checker's: it rationed a shed phone's returns, which the proxies don't |
| A coverage of 0.12 for 0.69 | We put it down to the load, and it went with this change: a minute's surge made the unruly source sound, so the surge's end read as its loss. That source now has a `min-phones` that it can't reach. |
| `coverage` was `null` for a dead producer | The load's: the surge still stood, which made two faults. The round now outwaits it. |

A seeded test found one more once its random stream shifted. Rows that are 5 to 20 s late make a live run look overdue now and then. A newer run then took its part, and its later death passed for a stray's.
Over five minutes of carry, a run is now gone only when it closes, stops declaring, or passes `max-delay`.
