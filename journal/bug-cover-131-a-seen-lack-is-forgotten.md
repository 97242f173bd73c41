# cover-131: timers and excuses let a short town read `true`

**Found by** a model, which read the exceptions that 0.7.0 added to [the promises](../docs/promises.md#losses-that-nobody-can-see). **It is open.**

| It reads `true` | Marked test |
|---|---|
| A minute for each 2% after a town was found short, unless a kill cost it a tenth | `EndlessLackTest.andStillIsTenMinutesLater` |
| Once three quarters of a short town's other phones leave, or some minutes after a crowd has made up its number | `EndlessLackTest.orOnceMostOfItsOtherPhonesHaveLeft` |
| At once, if a feed returns lacking 2% for each minute that it was away, or for each minute between reports under a long carry | |
| While a feed is down, and no more are out than usually switch off | |
| If the new feeds lack under half a town in the upgrade from 0.6.0 | |

A town of 420 that read `null`, `true` and `false` in turn, and a lagging town of 700 inside a large source, are put here too. Each lacked about as few phones as the holdback hides, and neither was run again.

**Cause.** Each has a healthy twin, in which those phones switched off. The rule chose `true` for both, where `null` would be honest.

**Why it is not fixed.** [A doubt has no size](bug-cover-132-a-doubt-has-no-size.md), so one town that is `null` makes its whole country so. With no timer, a stadium could do that until its next match.
A review ran that rule on `ShortTownsTest`: four of six marked cases passed, and nine others failed. The timers can go once cover-132 is fixed.
