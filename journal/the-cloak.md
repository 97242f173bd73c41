# The cloak: exact weights, multiples of k, or multiples with a margin

This is version 1's cloak, whose code is in `retired`. [The holdback](holdback.md) replaced it.

## The problem

A release can be k-anonymous in every epoch and still give one person away, since 25 that becomes 26 is
one phone. Rounding weights to multiples of k was expected to fix that, with the driver's tile named in
under 10% of epochs. To find out, six observers were written apart from the cloak, in `rivals`, and run on
the simulated city. A plain quadtree with exact weights shows that each of them works.

## What was measured

`./study privacy 400000/4 margins=0,2,4,8`, in release 0.3.0, whose `docs/privacy.md` describes those observers,
and has more nights and 4 million phones. [Others](observers.md) have replaced them. A margin of 0 is multiples of k alone.

| | Plain | Margin 0 | 2 | **4** | 8 |
|---|---|---|---|---|---|
| Driver named from one epoch, every other report known | 63% | 3.0% | 1.3% | 1.2% | 0.1% |
| Driver tracked, residents known | 76% | 15% | 0% | 0% | 0% |
| The same, and the number of reports known | 90% | 41% | 19% | 25% | 24% |
| Driver tracked, every other report known, total unused | 95% | 75% | 38% | 38% | 0% |
| The same, using the total | 95% | 89% | 87% | 84% | 46% |
| A new phone found within 400 m | 83% | 8.2% | 2.9% | 0.8% | 0.1% |
| Both ends of its move found | 68% | 0.6% | 0% | 0% | 0% |
| A jittering phone's whole timeline read | 84% | 15% | 6.4% | 1.5% | 0.2% |
| Error in 1 km squares at 17:00, median / 95th percentile | 2.7 / 8.9% | 2.8 / 9.0% | 2.9 / 9.1% | 2.8 / 9.1% | 2.9 / 9.3% |
| Reports in the rest object | 0 | 1.75% | 1.97% | 2.11% | 2.57% |

## Wrong guesses

**That one epoch in twenty is safe.** An observer who takes each epoch alone names the driver's tile in 3%
of them, as expected. But a car keeps its pace and its road, so a few sightings fix the whole drive. With a
hidden Markov model of the roads and only the residents' usual counts, multiples of k alone gave the driver
away in 24% of epochs over 12 nights, and in 66% on the worst.

**That tiles' weights are what matters.** On one tuning night the driver was followed in about 75% of epochs
at every margin from 0 to 6. The observer was reading the exact total, which moves by one as the car passes
between released and refused tiles. The study now scores the total apart.

**That the total helps only an observer who is told it.** Simulated phones never miss a report, so one who knows the
residents can add them up. Over 12 nights at 400,000 phones that took it from 1.2% of epochs to 8.1%, and to 42% on one
night. That is the best of three tolerances (0, 2 and 5 reports: 0.3%, 8.1%, 1.8%), picked on those same nights.

**That the total must be known exactly.** Told it to within 2, 5, 10, 20 and 50 reports, the observer got 23%, 14%, 13%, 3.5%
and 4.6%, against 25% for the exact number. The likely cause is that a driver who tips a tile moves the total by k, not by one.

## The options

| Option | Result |
|---|---|
| Exact weights | Sharpest, and every observer wins. |
| Multiples of k | Stops single-epoch observers. Tracking and timelines still work. |
| A margin for every class | On a tuning seed at 400,000 phones, movers who keep a vector fell from 38.5% to 33.4% at a margin of 4, and to 29.0% at 8. A moving group is new in nearly every epoch, so it always pays the margin. |
| **A margin for still groups and tiles' totals** | On that seed the observers scored the same as with every class, and no vector was lost. |
| A margin on each object's own weight | Not built. A group that a cell drops would be new to its parent, and could fall through to the rest object, so a tile's weight would flicker with its cells'. The margin is on the total within a region. |
| Refusing a tile until it has k and the margin | Not built. It would hide a tile that tips over k, but refuse reports that have k users near, and leave the total's leak open. Such users go to the rest object. |
| Hiding the total | Not built. It takes false weights, refusing people who have company, or counting those who have none. Each breaks a promise. |

## The choice

A margin of k / 5 is the default, as a setting. It takes tracking by the residents' tiles alone from 24%
to 1.2% and read timelines from 16% to 1.8%. It refuses no report, and at 4 million phones it moves no error
by more than 0.2 points. A margin of 2 left four times as many timelines. One of 8 about halves most leaks, and
closes none. It adds at most 0.1 point to a median error, in quiet suburbs too, but it puts half as many people again in the
rest object as no margin does, and a crowd of 20 to 27 that gathers in an empty tile gets no region of its own.

The price in code is that the ledger's state keeps the newest release's blocks, so that a new sealer starts
from the same ones. The fault simulation recomputes every release from the one before it.

The target of 10% is missed against an observer who knows the number of reports, even roughly at 400,000 phones, or every other report.
Links are rare, not absent: at 4 million phones, 1.2% of a jittering phone's crossings show on both sides.
