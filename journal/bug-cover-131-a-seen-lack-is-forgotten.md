# cover-131: timers and excuses let a short town read `true`

**Found by** a model, which read the exceptions that 0.7.0 added to [the promises](../docs/promises.md#losses-that-nobody-can-see).

**Cause.** Each case has a healthy twin, in which the lacking phones switched off or moved. The rule chose `true` for both, since [a doubt had no size](bug-cover-132-a-doubt-has-no-size.md), and one town's `null` was its whole country's.

## Fixed

| It read `true` | Now | Test |
|---|---|---|
| A minute for each 2% after a town was found short, unless a kill cost it a tenth | No timer ends the wait | `EndlessLackTest.andStillIsTenMinutesLater` |
| Once three quarters of its other phones had left | Only once too few remain to show | `EndlessLackTest.orOnceMostOfItsOtherPhonesHaveLeft` |
| Some minutes after a passing crowd had made up its number | The wait goes on, unless the crowd stays for five minutes | `ShortTownsTest.aTrainThatPassesThroughDoesNotEndTheWait` has only its first minutes |
| After lost tables and a change of runs, with under 15% lacking, if the total had not fallen | Each patch that has shrunk is awaited | `ShortTownsTest.growthElsewhereHidesNotEvenAnEighthAfterLostTables` |

## The twins, and the promise that gave way

A run is replaced. In one world 240 phones of a town switch off at that moment, and in the other the new run drops them for good. From then on the cluster gets the same rows in both, so it gives the same answers.
`true` at any time is short in the second world, and anything else is needless in the first. So "`null` for a while" and "never `true` while short" can't both hold, and the second is kept.

**Cost.** The healthy town is `null` until it has its old number again, which has no bound: the next day, its next match, or never. So is any area around it of under a hundred times the lacking phones. `source retire` ends that.
The same holds for a town that shrinks by over 2%, and about 160 phones, while all proxies and its feed restart. How many do so in a large city's rush hour has not been measured.
Before `upgrade finish`, such a doubt has no size either.

Four tests lived the healthy twin, and demanded `true` by the timer. Each now demands `null` at that point, and `true` once the phones are back or the town has emptied:
`SuccessorsTest.phonesThatSwitchOffDuringADeployLeaveADoubtThatEnds`, `ShortTownsTest.norIsOneInWhichAFewSwitchOffAsItsRunIsKilled`, `SmallSignsTest.aDeployWhileAThirdOfThePhonesSwitchOffEndsCompleteOnceTheyAreBack` and `ExpectedFeedsTest.theNextDeployOwesNoPhonesThatHaveSwitchedOffSince`.

**A regression of that fix.** It first awaited every patch that had shrunk while the tables were lost. A tester restarted all proxies while 600 of a stadium's 8,000 rode to the city. The feed never stopped and the total never fell, yet both towns were still `null` after 6.5 minutes.
A run that goes on drops nothing anew, so the total again caps such a lack, unless a run was replaced or is out. `ShortTownsTest.phonesThatRideToAnotherTownWhileAllProxiesRestartLeaveNoDoubt` fails without that.
The tester also found that `source retire`, the remedy, makes a live source `false` for 30 s, and drops its `min-phones`.

**A failed attempt.** A town's size first followed its phones down whenever some were given up. One handover gives them up in several epochs, so a station whose train left meanwhile counted as deserted, and was awaited for good. It now goes by the number that was noted as the handover began.

## Open

| It reads `true` | Why it stays |
|---|---|
| Once all of a short town's other phones have left; `EndlessLackTest.orAllOfThem` is marked | An empty stadium would be doubted until its next match |
| At once, if a feed returns lacking 2% for each minute that it was away, or for each minute between reports under a long carry | Not tried. After an outage in the evening, every town would be `null` until the next day, and together they are no small share. |
| While a feed is down, and no more are out than usually switch off | Not tried |
| If the new feeds lack under half a town in the upgrade from 0.6.0 | Not tried |
| When a `fallen` source's usual number has sunk to its present one, at 2% a minute | Not tried. Every stadium that empties falls so. |

A town of 420 that read `null`, `true` and `false` in turn, and a lagging town of 700 inside a large source, are put here too. Each lacked about as few phones as the holdback hides, and neither was run again.
