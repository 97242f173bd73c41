# est-75: a forecast goes flat, with a narrow range that misses

**Found** by a tester, which is a model, in the demo of 0.7.0. At 17:30:00 the stadium's count five minutes ahead read 259. Ten seconds later it read 1,140 (1,036 to 1,584) for all 15 minutes, and the crowd fell to about 200.

**How it was traced.** A watch that resumes from an old epoch makes each forecast again, so one live demo served for every build: only its gateway was restarted.
Two guesses were wrong: the epoch that walkers are compared with, which moves at each slot, and a hole in today's last five minutes.

**Cause.** The earlier match's counts are incomplete from 17:40, and so teach nothing. Three things followed.

1. Past the last horizon that an analogue reached, the change simply ended. The moment was still familiar, so that flat line had all the weight, and today's plain trend had none.
2. A horizon between two marks needs both. So at 17:30:10 the count of 17:35 was lost too, five minutes before its time.
3. A crowd that is a little ahead of an earlier one was judged by the rise of the next 15 minutes, which was unknown.

**Fix.** The analogues have a *reach*, which ends at their last mark. Beyond it, momentum goes on from what they had led to, and the range grows by momentum's. A hole before the reach is bridged by a straight line. The rise is taken within the reach.

| The demo's stadium, at 17:30:10 | 5 minutes ahead | 15 minutes ahead |
|---|---|---|
| 0.7.0 | 1,140 (1,036 to 1,584) | 1,140 (958 to 1,734) |
| Now | 239 (51 to 1,584) | 202 (0 to 1,734) |

The count was 183 at 17:35. `./study SeriesStudy` on the six real series gave the same errors and shares in range in all 45 rows; three rows' widths or scores moved by 1. The simulated studies were not run again.

**Tests.** `ForecastTest.aCrowdGoesOnLeavingWhereItsEarlierDayHasNoCounts`, `anEarlierDaysLastCountServesUntilItsTime` and `aBlankThatFlickersDoesNotLoseTheCrowdToCome`. All fail without the fix.

**Cost.** One more pass over at most 20 analogues, and up to 24 where the earlier days end.
