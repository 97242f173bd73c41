# The board, and the rest of a control room's page

**The problem.** The map showed one area at a time, in UTC, over windows that ended now. It could not ask "between 17:00 and 17:20",
it drew two forecasts, and a slow answer was drawn under whatever time the slider had reached.

## What the board asks

| Option | |
|---|---|
| One call, from -20m to +15m in steps of 5m | "Now" would be a five-minute mean, which hides a crowd that has just come. The answer's `peak` also takes in the past, so the coming peak would have no range. |
| `/v1/watch` with `above` | It has the states, but sends numbers only when a state changes. Each edit of a limit would open a new stream. |
| **Three calls to `/v1/counts`: now, ahead and past** | Chosen. Only one of them forecasts. |

Only the last was built. Its cost is that `verdict.js` repeats the order of `Alert.Level`; each has a test of its cases.
With 301 places, a default key and the whole cluster on two cores, the board was drawn 2.7 s after the page opened, and got no 429 in the next 25 s.

Unusual is the difference between the square roots of now and usual. A ratio would put every small halt first, and a difference every terminus.
An empty stadium's `usual` was 43, the estimator's guess for a blank, and the board said "80 times usual". So did JSON, CSV and the chart.
The cache of earlier weeks now marks each count that had no estimate. A level that is mostly of those is `null`, with `usual_withheld`, so that a place that is usually empty can still come first.

## Late answers

Each part of the page numbers its question, and drops an answer to an older one. Moving the slider blanks the heat map at once, so it flickers while dragged.
When live, the clock shows the time of the picture that is drawn, so nothing need be blanked every ten seconds.

Under the feed clock a gateway calls nothing stale. The page first timed `now` itself, so a feed that had stopped yesterday was "Live" for a minute after each reload.
The gateway now states the age, as `unchanged_for`, and the page holds it to the wall clock's limit. The browser's tests pin it, so that none depends on how long it takes.

A key with a finest step of a day was shown yesterday's peak as "Now" and "Live", and as three times a usual level that is a mean.
The page now names the step, and compares mean with mean.

## The base map

The catalog holds a tile address or a file's path, so all gateways agree and the audit has the change. The file itself would not fit in the catalog's 4 MiB.
Only `img-src` gains the tiles' host. The base map multiplies the heat map's colours, which keeps them opaque and true to the legend.

## The demo

On a first day nothing stored says where a crowd will go, so only the range could warn. The demo now first replays an ordinary evening and an earlier match.
Forecasts read one epoch in five minutes, so it sends 88 epochs in place of 600. On two cores that took 51 s, as long again as the demo's own 20 minutes.

At 17:20 Stadium Station is withheld, and its forecast peak was 582 (0 to 3,329) and 569 (0 to 3,953) in two runs, against a truth of 568 and a limit of 300.
That is kinder than life: the same simulated fans go to both matches. The limit was set before the first run.
