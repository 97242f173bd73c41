# Observers for a cloak with noise

## The problem

[Version 1's observers](the-cloak.md) asked whether a weight was the one that the reports must give. Under [the holdback](holdback.md) it never
is, so they would have failed against any noise at all, and proved nothing. New ones were written from the manual, apart from the cloak and the
place counts. [docs/privacy.md](../docs/privacy.md) has their figures.

## The design

An observer who knows the reports and the stored objects knows each pool's size, and so learns an interval of width k that holds its holdback. A claim
about one phone moves those intervals by one. The best test is the likelihood ratio.

| Option | Result |
|---|---|
| Model the noise and the cloak, and test on the model | This chose the holdback. It can't find a mistake in the shipped code, or anything that its author did not think of. |
| Treat rounding as more noise, and use a linear filter | Not built for cells. Most fine pools release nothing in most epochs, which is a bound and not a measurement. It is exact for a busy place's ladder, where it is used, with conjugate gradients. |
| **A Kalman filter over the 13 knots in use, which keeps the moments of each truncation** | It handles blanks, clipping and a phone that is only probably there. It is approximate, so false claims are scored too. |
| Run a cluster and read `dump` | Not built. The month-long trials alone are two million epochs. The study calls the same cloak, and decodes the same bytes. |

Three checks keep a weak observer from flattering the cloak. Its model of the pools must give every weight of a city's epoch when there is no holdback. It must
win with none, and mostly does with a tenth. And the variance of its log odds is its squared distance, which the proof bounds: on a tuning seed at 4 million phones it was
0.21, 0.32 and about 0.62 for the three stays, against 0.28, 0.43 and 0.68.

## What they found

**One stay was several visits.** The place counts' noise was sized for one entry and one exit, a squared distance of 0.52. But a rough phone that rested for 8 hours
within 55 m of an outline made 2.3 visits on average, and up to 6, from poor fixes, silence and switching off. That made it 0.92, and the observer was sure of 2.9% of
stays, against a target of 2%. Poor fixes no longer end a visit, and the deviations of `present` and `visits` went from 10 and 12 to 12 and 18. On fresh seeds it is 0.6 to 1.9%.

**Regions under k came from an unexpected side.** The fear was a carried train, which goes straight on while the real one stops, most of all in an outage. The three regions found
were one 100 m cell in three epochs, with 19 phones really in it. Its 73 to 91 still reports were nearly all from phones at rest just outside.

**Two old measures reward noise.** They ask whether weights moved the right way, and never held false alarms against the observer. Weights now move in every epoch, so a crossing
"shows" in 6.0% of cases where it showed in 1.2%. Each has gained a control, and 4.4 of those 6.0 points are luck.

## Wrong guesses

- **That pacing in and out had become certain.** It went from 44% to 100% when vehicles' entries stopped being rationed. The simulated pacer jumped 800 m at each step, and so
  was a vehicle. It now walks, and the vehicle has a row of its own.
- **That the driver needs a large holdback.** With a tenth, the driver's tile is named in 5 to 8% of epochs, where it was 77 to 90% with none. Stays and known drives set the size.
