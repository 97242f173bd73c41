# cover-49: phones that switch off lower a sound town's coverage

**Found by** `RandomLivesTest`, in simulation.

**How it shows.** One part of a source is down for minutes. In another part's town, phones switch off and as many switch on. That town counts everybody, and its `coverage` falls as low as 0.93.

**Cause.** During a fault, the tables keep every phone of the source that runs out. `Loss.locate` takes those that switched off to be spread evenly, over the dead town too.

**Fix.** A patch's phones that ran out, less those by which its count fell, were replaced. `Trace` takes the switched-off phones from there.

`RandomLivesTest` now checks `coverage` too. Of 400 seeds, six then showed three more flaws, and are kept in it:

- A loss that spared a small town was taken for an even one after 180 s. It is now uneven if tiles with 5% of the phones have lost under half their share.
- A hard limit on the noise of that correction left an error of 0.027. It is now weighed by its size.
- A feed that died in its last epoch of settling read `true` at 97%.

**Test.** `SmallSignsTest.aSoundTownKeepsItsCoverageWhileAnotherPartIsDown` failed before.
