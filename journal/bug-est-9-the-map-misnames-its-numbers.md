# est-9: the map showed withheld counts as numbers, and misnamed others

**Found by** the `map` tester, a model, in Chromium beside the API.

| How it showed | Cause | Fix | Test in `MapPageChecks` |
|---|---|---|---|
| "Peak 0", or "12 expected to pass", where the API has no estimate | The page had its own rule for "withheld", from before estimates. It skipped the peak, and predicted answers never met it. | One function, `inPlaceOf`, for every figure: a `null` estimate is never a number. A heat map's cell with none is hatched. | `aCountWithNoEstimateIsNeverShownAsANumber`, `aWithheldPeakIsNotZero` |
| "Peak 170 at 17:07", which was at 17:18 | The API's time is the highest count's | An estimated peak has no time | `eachHeadingNamesItsWindowToTheSecond` |
| A heading's window gave another number | It dropped seconds, and the end's date | Both are shown | The same |
| The chart and the panel differed for one time | A mean was labelled as an instant | "Mean of … to …" | The same |
| "Next 15 minutes" began in the past | The page sent its own old `now` | It asks from `now`, and names the window that it gets | `theFutureStartsAtTheGatewaysNowThoughThePageIsBehind` |
| "Expected to pass" for one predicted epoch | One label for two measures | "Expected to be present", from `mean` | `theSliderShowsAGapAsAGapAndGoesFifteenMinutesAhead` |
| "Live" on stale data | It was shown until a question failed | It is a lease: a tiny count with a `max_staleness` 20 s under the default vouches for 20 s | `dataThatIsAboutToBeStaleIsNotCalledLive` |
| One area's error under another's name | Only answers were checked against the area | Errors are too | `oneAreasRefusalIsNotShownUnderAnothersName` |
| A key with a curly quote hung the page | `fetch` refuses the header | A key from the address is held to the dialog's pattern | `aKeyWithAPastedQuoteOrInvisibleSpaceIsAskedForAgain` |

The tests run in Chromium on a real cluster, and all eight fail on the old page. Some alter the gateway's answers in the page, to stand for what that cluster can't have.

**Not the page's.** "0 present" on hatched land, and a forecast of 13,670 for 3,500 in a new cluster, were the API's own estimates. They belong to
the rework of estimates, and were not tried again on the map.

**Cost.** One more small count for each epoch and open page. "Live" goes 20 s early.

**Why an estimate is `null`.** The API does not say. A crowd whose forecast storage was too slow for read "Withheld" if its `min` was under k. The page now says that only where the count is small too
(`aCrowdWithNoForecastIsNotCalledWithheld`). `cellsWithNoEstimateAreHatchedAndNotColoured` and `liveEndsByItselfThoughNoQuestionFails` were written after their fixes.
