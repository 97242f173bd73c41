# Batches, watches and periods through the single question

**The problem.** With 301 stations, a wall board took 602 requests and got 429s, there was no alert, and a week of hourly visitors took 50,568 requests.
Each number of a batch must equal the single question's, and a key's scope must hold for it.

## One path

Each item of a batch, cell of a period's heat map and event of a stream is planned, charged and counted by `CountExecutor`, in one window that is resolved first.
`Lanes` keeps 16 under way. So equality, scopes and excluded ground need no second implementation.

These were reasoned, and not built:

| Option | Why not |
|---|---|
| Schedule a batch as one heavy question | A board would wait behind two planners' weeks. Item by item, they take turns. |
| Keep a batch's areas once read | A counted area holds its cover: up to 30 MB each. They are read once to check them, and again in their lane. |
| A period's heat map from each epoch's blocks | One epoch's map takes 65 ms, so an hour would take 23 s. By cell, through the history index, it takes 1.5 s. |
| A sample of the period's epochs | It would not equal a count's mean. |
| Each point's `people` as a question of its own | A 10 s step would unpack each hour 360 times. Stored points share the builder's pass; only predicted ones, and version 1's, are asked apart. |
| A `withheld` column in CSV | I wrote it and took it out. JSON does not tell "too few" from "not known", so the checker could not hold one to the other. |

The first version of `people` gave predicted points a count of 0. The test that compares each point with its own question found it.

## Watches

An event is a function of the question and the epoch, and its id is the epoch. A gateway that resumes a watch works out the alerts of the last id again, and goes on from those.
The states could have gone in the id, but that breaks when `"*"` gains a place. For the same reason an alert's `"*"` takes a place only from the epoch in which its counting begins.

- **Every epoch sends its id**, with or without data. Otherwise a watch that had been quiet for five hours would replay 1,800 epochs when its gateway died.
- **A watcher pulls.** It asks for an event only when its client has taken the last. Writes go in pieces of 16 KB, since Netty copies what it is given.
- **No hysteresis.** A client could not check it against the counts. An estimate that hovers at the threshold gives many events. It [came later](paging-once.md), for those who ask.
- **States go by the estimate's value.** The old example also refused to call a place calm while its range passed the threshold. An event still has the range.

The one thing that can differ between gateways is a forecast made before storage gave the past, which says `earlier_days: null`. An alert asks five times before it goes by one.

## Measurements

300 places of 32 vertices; a week of made-up place counts over 400,000 phones' cells; then six minutes of 4 million simulated phones. Four storage servers and the gateway shared three cores
with other work, on a machine whose load was 65 to 125 for 32 cores. The gateway had the optimizing compiler. **Wall times varied twofold between runs**, so CPU is given too. None was taken on a quiet machine.

| Question, not a repeat | Median | Gateway CPU | Cost |
|---|---|---|---|
| One place, 15 minutes ahead | 5 ms | 5 ms | 7 |
| 300 places, now | 13 ms | 12 ms | 313 |
| 300 places, 15 minutes ahead | 259 ms | 202 ms | 1,950 |
| The board: 20 minutes back too, by 5 minutes, with `usual` | 118 to 288 ms | 250 to 300 ms | 2,060 |
| The board again, in the same epoch | 3 ms | 5 ms | 300 |
| The board on a gateway that has just started | 4 to 6 s | | |
| 1,000 areas, now | 345 ms | 432 ms | 1,870 |
| A week of hourly visitors for 300 places | 31 s | 44 s | |
| The city's heat map for an hour; for a day | 1.5 s; 3.6 s | 1.4 s; 3.6 s | |

The aim for the board was 100 ms. Only a repeat meets it here.

| Change | Gain |
|---|---|
| Share an hour's conditions among places; remember the current hour in `PlaceHours`; no iterator or stream in `Completeness.overall` and `Prediction.at` | Together, since the noise hid each: the board's CPU from 473 to about 280 ms, the week's from 58 to 44 s. In the profile before, they were 9, 3, 5 and 4% of the board. |
| Keep a batch's answer for its epoch | The repeat above |
| Do the light items' arithmetic off the loop | None to be seen: 256 to 336 ms against 212 to 288, and "300 places, now" took 38 ms of CPU against 12. Taken out. |

Before those changes, half of the board's time was on the loop. Moving the objects was 22%, the forecast 17% and JSON 5%.
The week is 18 million epochs, and 59% of it goes to visitors, which are walked twice: for the window, and for each point. Hourly sums in storage would be the cure.

**Watchers.** One default key held 1,000 different watches, half with `above`, one of all places, and a stream of over 1 MB an event that was never read. An epoch reached the last watcher 0.8 to 3.3 s after the first.
The gateway was then killed. In both runs all 1,001 went on at a cold second gateway, with every id once. The last had caught up after 26 and 30 s: the key's limits let 100 connect a second, and each pays for its last id again.
113 watches were then replayed from their first id. In the run with one build on both gateways, 20 of 1,130 events differed; each had `earlier_days: null` on one side, and none was an alert.
