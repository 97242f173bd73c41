# Alerts and reports, from the manual alone

A model that had written none of it tried [alerts](paging-once.md), [people and reports](people.md) and [cell ids](cell-ids.md) at commit 3a14756a7. It read the manual, and no source.
Three real clusters under the feed clock shared five busy cores. Each figure is from one run.

## One page for a match

The `stadium` scenario ran from 14:20 to 18:00, with 400,000 phones and 30 s epochs. The scale was 2.5, and 3 from 15:45. Each watch had a limit of 10,000 people, unless the row says otherwise.

| Watch | Alert | All-clear |
|---|---|---|
| Through a real Alertmanager, to its receiver | 15:16:30 | 17:26:30 |
| Signed, and killed twice with SIGKILL | 15:16:30 | 17:26:30 |
| Its webhook down for the whole match, and killed once | 15:16:30, when the webhook came up | 17:26:30, next |
| `--clear 3000 --for 5m --hold 10m` | 15:21:00 | 17:41:30 |
| `--to +15m` | 15:05:30 | 17:26:30 |
| A limit of 16,500, which only the new scale passes | 15:45:00 | 17:20:00 |

Each receiver got exactly these two messages, and the signatures verified. A stream that was resumed at four different epochs gave the same later events.
With the gateway stopped, `no_data` came after a minute, and ended on its return. A watch that was killed during a crowd ended that alert in Alertmanager after its restart.

## A month in people

Simulating 32 days of 4,000 phones in 5-minute epochs took 5 min 56 s. The command at the top of `docs/reports.md` then gave March for two places in 0.9 s.
The month had two scales, the second by zone, and Rome's change to summer time.

- It had 743 hours. Their mean was the month's, 1,591 people. Weeks began at local midnight on both sides of the change, also in New York's zone.
- The days' arrivals added up to 249,173, and the hours' to 253,626. The month had 249,271.
- `"estimate": false` gave the same exact columns, for a place and for a circle. GDAL read both kinds of layer, and no node's file held the key.

## Cells and opt-outs

Of 292,825 events, 58,172 were `excluded`: exactly the rows of the phones on the cluster's list and the feed's own. With a fifth of the cells unknown, those rows were `invalid`, and the source was not complete.

## Where the manual was wrong

The manual now says the first two.

- **A month's visitors are not the sum of its days'.** Two days had 1,307 and 1,298, and both together 2,146. The estimate takes off the 459 who were there at midnight, while `count` does not.
  The month had 73,326 people, and its days 114,397. From noon to noon, two days had 2,034, since more are there at that cut.
- **Across a change of scale, the peak is that of the most phones.** The match's was 15,098 people, although its last 65 minutes averaged 18,027. The range, up to 18,930, held that.
  The window's mean was 11,142, and that of its two parts 11,556. Scaling each part before taking the peak and the mean would mend both.
- **An alert can end on counts that lack phones.** After a gap of over an hour it was `resolved`, with a text that said so. It now waits for the counts.

## Left open

- As the stadium filled, it had 9,300 arrivals (8,680 to 9,846) for 6,541 visitors. A later run of 100,000 phones was compared with the simulation's true paths.
  In 80 minutes 1,644 phones made 2,338 entries, since 499 came in more than once. The estimates were 1,631 (1,533 to 1,769) and 2,254 (2,101 to 2,446), so both are right.
- `throng watch --help` lists options of `count`, such as `--grid`, which it refuses, and `--no-estimate`, which changed nothing. It now has only its own.
- Not tried: the skip after 10 minutes without counts, and a report of counts across a change to winter time.

## A real Prometheus, and a month of 10 s epochs

Another model ran these later, once each, on three cores. It had read the code of flows.

Prometheus 2.42 took the manual's `scrape_configs` as they are, and `promtool check metrics` had no complaint. On the wall clock it scraped 252 times in 42 minutes, through two rolling restarts of the proxies, and none failed.
A crowd of 200 phones at a scale of 2.5 read 500 people. A rule on `throng_place_present` paged once through Alertmanager, and gave one all-clear.
So did `throng watch` beside it: the alert was for the epoch of 12:00:20, and reached the receiver at 12:00:36, after Alertmanager's own wait of 5 s.

`throng bench --rough --phones 400000 --history 41d --places 300 --proxies 3 --storage 4 --write-only D` took 95 s. The manual's command then gave December for all 300 places in 27 s, and the same bytes again in 20 s. By the day it took 34 s.
Every estimate in people was 2.6 times that in phones, to the rounding. At 266 of the 273 places with arrivals, the days' added up to the month's within 1%. The other seven had blank days.
At 42 quiet places the visitors' value was above the arrivals' `high`, though the two ranges always overlapped.
