# cover-49: phones that switch off lower a sound town's coverage

**Found by** `RandomLivesTest`, in simulation.

**How it shows.** One part of a source is down for minutes. In another part's town, phones switch off and as many switch on. That town counts everybody, and its `coverage` falls as low as 0.93.

**Cause.** During a fault, the tables keep every phone of the source that runs out. `Loss.locate` takes those that switched off to be spread evenly, over the dead town too.

**Open.** No fix has been tried. `RandomLivesTest` therefore checks `complete` alone.

**Test.** `SmallSignsTest.aSoundTownKeepsItsCoverageWhileAnotherPartIsDown`, which is expected to fail.
