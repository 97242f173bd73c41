# est-1: the forecast ignored a crowd that was walking in

**Found by** the `partner` tester, a model. The leaving crowd was a known issue.

**How it showed.** 8,000 people walked towards a circle that held 600. The forecast's peak was 547 (483 to 611) beside a `peak.min` of 7,640, and
`crowd_alert.py` said CALM. The demo's emptying stadium read 4,685 for a true 2,680.

**Cause.** `Forecast` took only a past trend or an outflow as evidence. What it did not believe added nothing to the range either, since every error was
a share of the change that it did foresee, and every range was symmetric. An area in blank tiles had no forecast at all.

**Fix.** An `Approximation` now reaches a different way on each side. Every forecast, a named place's and a heat map's too, passes through `StraightLines`: its range
holds what the vectors bring, and that those who come may stay, and its value rises by them once they are well over half of those present. The range
always holds the same as now. Where vectors take people out and hardly anybody comes the other way, it also holds 3.5 times as many leaving. Blank areas are
forecast like others, and stay null unless a crowd may come. `crowd_alert.py` says UNKNOWN if there is no forecast. All estimates leave through `Grounds.state`.

**Tests.** `AreaEstimateTest.aCrowdThatWalksInIsForecast`; `ForecastTest.theFirstToLeaveMayBeFollowedByMany` and `aCrowdThatStraightLinesTakeThroughMayStay`.
The tester's case now reads 8,320 (512 to 8,600) for 8,600, and CROWD. The demo reads 4,623 (2,249 to 4,893) for 2,680.

**Attempts that failed.** Holding the straight lines alone left a leaving crowd out of range as often as before (58% held, 15 minutes ahead, at 400,000 phones):
under half of the walkers keep a vector, and most have yet to set out. Widening by any outflow widens every busy area. Weighing it against recent entries tells the two apart.

**A crowd that is about to leave.** In the first minutes after a final whistle nothing stored shows it, and the range still missed. What is stored does show that the crowd was not there some hours ago.
So `Gathering` compares the newest epoch with the starts of two earlier hours, and the range holds a crowd that has doubled the people there leaving within 15 minutes, unless it is still growing.
Around the emptying stadium, 15 minutes ahead at 400,000 phones, the range went from holding 73 to 77% to 100%, and from 121 to 142% wide to 171%. As it fills, it went from 70 to 77% wide to 89%.
`aCrowdThatHasGatheredMayLeave`, in `AreaEstimateTest` and `PlaceForecastAnswerTest`, failed without it.

**What can't be mended.** The value can't know the minute of the whistle: the same objects are stored whether the crowd leaves then or in an hour. Nor can a crowd that was there before the data began, or five hours ago, be told from residents.

**Cost.** A forecast reads two more epochs. A seated crowd, or an office district at noon, has a `low` far under its value. Wider ranges; [accuracy.md](../docs/reference/accuracy.md) has them. Three weights went back to what `ForecastTest` first allowed, and a trend must now last, so the value follows a moving
crowd a little less closely.

**The demo's range, and the station's.** In four runs of `5f7e36d`, the demo's `low` 15 minutes ahead was 3,130 to 3,703, for a true 2,682. In four of `1793cd7` it was 2,464 to 3,697, and held once.
So one run above was no evidence: the range varies much from run to run, probably with the cluster's secret. The cause was not traced, no fix was tried, and it has no test.

The same fault showed at the stadium's station. Nine minutes after the whistle, with a million phones, it was blank, and its range missed the 2,150 that it reached.

**Cause.** Both forecasts saw only vectors that cross the area's own outline. Five minutes after the whistle hardly any cross a circle of 500 m, and the holdback decides which. Fans then follow the streets, so straight lines miss their station.

**Fix.** `LeavingCrowds` goes by the walkers in each square of 400 m, against those of five to ten minutes before, wherever they head. [The forecast](forecast.md#a-crowd-that-is-leaving) has the rule. `LeavingCrowdTest` covers it.
The demo's `low` is now 482 and 1,095 in two runs, for a true 2,679. The station reads 57 (0 to 15,007).

**Cost.** Every area within a walk of such a crowd has a `high` of about the whole crowd. The demo's value is still the same as now.
