# api-19: a warning flickers while its place is withheld

**Found** by a tester, which is a model, in the demo of 0.7.0. From 17:25:00 Stadium Station's coming peak jumped between 118 and 572, and its card changed six times in 90 s.

**Cause.** Mostly [est-75](bug-est-75-a-forecast-goes-flat.md). With that fixed, the same demo's peak stays between 526 and 714 from 17:22:40 to 17:30:40, where it ran from 199 to 585. The crowd reached 640.

**What is left.** A blank's estimate is about 46, and the first count that shows is over 100. In roots that is a large step, which makes the moment less like the earlier match's and is also added to its rise.
So the forecast moves by up to a quarter as the count comes and goes. No fix was tried.

**Test.** `ForecastTest.norDoesOneThatShowsALittleMore`, marked: it gives 492, where the earlier match had 570.
