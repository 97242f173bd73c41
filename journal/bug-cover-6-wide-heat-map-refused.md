# cover-6: a wide heat map got 400 while any phone was missing

**Found by** the `storage` tester, a model.

**How it showed.** In a continent's service area, a view of 20 by 15 degrees was answered until one feed of 300 phones was killed. Then it got 400, for an outline that was too long.

**Cause.** A heat map's coverage is that of its view, which is measured only when an epoch lists districts. It was made into an area by the way that partners' polygons take, with their limit on the outline.

**Fix.** `Area.ofView` has no such limit. The limit bounds the work of measuring regions, and a view measures only districts and patches.

**Test.** `CoverageAnswerTest.aWideHeatMapIsAnsweredWhilePhonesAreMissing`.

**Cost.** None. No answer that was given changes.
