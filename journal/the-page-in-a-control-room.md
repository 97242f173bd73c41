# The page where counts are thin, short or dead

A model tester used the board and map of 0.6.0 in Chromium, as a control room would. `ControlRoomChecks` now tests each fix in a browser.

| What it showed | Cause | Now |
|---|---|---|
| "0 people (0 to 199)" in about 2,480 of the demo's 33,100 suburban cells | A share of a wide region, such as 0.428, was rounded | An estimate that rounds to under 2 is too few to show, beside its range. Hiding all under k was rejected: "12 (8 to 17)" is worth reading. The cell keeps its colour, since its density is right. |
| A green "Live" beside "No data" | Under the wall clock, epochs go on coming when all feeds are dead, and "Live" went by their age | The badge says "No data" if nothing in view has a number for lack of reports. |
| "Over the limit" vanished with the feed | Each answer replaced the last | A count that lacks phones can raise a warning, but not lower it. The card keeps the answers and not the words, so a new limit still applies. |
| "Under the limit" with no forecast | In a cluster's first five minutes the coming estimate is only the present one | "No forecast", by the rule of `/v1/watch`. |
| "587 will be here at some time", then 399, 370, 621 and 716 | It had no range | It has its range. |
| The demo's map forecast 43, its board 572, and the truth was 567 | Only the board's link had the matches and the zone | Both have them. |
| The demo's usual level was unknown after 17:20 | Last week had only four epochs in every 30, and since estimator 2 an epoch's usual level reads that same epoch | The demo replays all of last week's 17:20 to 17:50. On three cores it starts in 132 s, against about 100 s, in one run each. |

Holding a warning for every state that is not known was the first plan. A partly excluded place is never known, so its warning would never have ended.
A held warning lives in the tab, and a page that is opened after the feed died has none.

Smaller fixes: Back returns from a card's map to the board, by loading that address again. While counts are stale, the past is saved without the forecast.
A key with a `min-step` sees its card's peak on the map. On screens under 1,000 px high, the two figures come before the chart.
Phones have targets of 44 px, and the orange number's contrast rose from 4.0 to 5.5.
