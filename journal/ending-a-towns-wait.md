# When a town stops being awaited

## The problem

[An awaited town](short-towns.md) had one way out: its old number. That was too hard for a stadium, whose crowd goes home, and too easy for a town that a train passes through. [cover-94](bug-cover-94-what-awaited-towns-miss.md) has the cases.

**No fact settles the stadium.** If 240 phones switch off as a run is killed, the cluster gets the same reports as if the successor had dropped them. 0.6.0 read `true` for both, and the first rule `false` for both, for good.
So the question is how long to doubt, and what ends the doubt.

## The rules

A town remembers how many phones it *kept*, beside the number that it is due.

| Rule | It ends |
|---|---|
| A doubt lasts as long as a night would take to switch off the lacking phones, whatever the town does meanwhile | A closed run's stadium, `null` for 50 minutes |
| A kill makes a town `false` only if it lacks over a tenth, or its source's towns lack over 1% of the source. Less is such a doubt, of at most five minutes. | The stadium and the airport |
| A town is let go once three quarters of those that it kept have left, with their senders vouching. One that kept under a tenth is not. | Larger shares of a crowd that goes home |
| Under a short carry, a replaced sender is not kept for what up to four tiles lack, if that is twice its own share and under half of each. Those are awaited as towns. | The same, where it is over 2% of the feed |
| A town that has its number is remembered for five minutes, as a doubt | The train |
| After lost tables, a town that has lost over 15% is doubted whatever the total does | Growth elsewhere |
| The census notes what each patch gains while a source has a surge. Once that has gone, a patch is held to its number from before, less 15%. | The surge that excused every town |
| A square or district is also judged without those of its parts that are full enough to show a loss alone | Thin tiles beside a city |

## Options that lost

These were reasoned, not built.

| Option | Why not |
|---|---|
| Await the very phones that were given up, in the tables | They never return in the healthy twin either, so the stadium would stay `false`. An airport's passers-by must still make up its number, so the train would still pass. After lost tables there are no such phones. It helps in one case: phones that return after their town has shrunk. |
| Scale the number down whenever the town shrinks | Each rebound of an ordinary day would pass for the phones' return |
| Keep a town `false` when it falls back after a train | A station whose phones did return would be `false` again at its next departure |
| Doubt every patch that shrank while tables were lost | Any rush hour would read `null` after a restart |
| A second census, from before the surge | It doubles the largest part of a decision during an overload, and has the surge's first epoch in it |
| Under a long carry, hold the census wherever a former run's phones go faster than in a night | One epoch's run-outs are about the noise, so half of a healthy night's epochs would count |

## Wrong guesses

- I took the stadium for a bug of the towns alone. With 70 of 2,600 phones, it was the *sender* that was never forgotten, even one that had closed: as the crowd left, the few missing became most of the tile.
- I first compared a tile's share with that one sender's. When two runs of one town stopped in turn, the first then seemed to lack only a town, and was forgotten too soon: `RandomLivesTest`'s life 41.
- I first meant to write such a sender's phones off at once, and keep it too. But when they return an hour later, every town that has shrunk meanwhile would stay `false`.

## Cost

- A killed run's successor that really lacks under a tenth of a town, and under 1% of its source, reads `null` for a minute for each 2%, and then `true`. It had stayed `false`. 0.6.0 read `true` at once.
- A town that really lacks phones reads `true` once it has emptied, and a train turns its `false` into a doubt that ends.
- A crowd that moves while all proxies restart leaves its town `null` for a minute for each 2%.
- If over half a town, or over 2% of a feed evenly, switches off in a kill, that is still `false` until the number is back or the source is retired.
- The census lists at most 16,384 gains of each level, and none while nothing grows.

## Measured

All of it is in virtual time. In 21 lives of `HealthyLivesTest`, none of 1,184 whole epochs was `false` or `null`, before these rules or after. Those lives have no stadium, so they show only that nothing else was lost.
`RandomFeedsTest`'s 200 seeds and `RandomLivesTest`'s 42 pass. In `ShortTownsTest`, a town of 6,000 that loses 4% in a kill is `false` at 50 s, `null` at 70 s, and `true` at 170 s.
