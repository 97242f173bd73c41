# est-30: the map painted ground that was not yet served as empty

**Found by** the `t-clients` tester, a model, in a browser. After `set bbox`, a time before the change showed the added half of a full city in white, the colour of zero. `/v1/count` calls that ground a gap.

**Cause.** The page drew one outline, from the service area as it was when the page opened, and made all of it white if a heat map had any cell.

**Fix.** The service area is always grey, and only the ground that the answer's cells cover is white. The page also follows a service area that is widened while it is open.

**Test.** `MapPageChecks.groundThatAnAnswerLeavesOutIsNotShownAsEmpty`. It was written with the fix, and fails with the fix undone, though then for lack of the white layer that it measures. The tester's script failed before the fix and passes now.

**Cost.** Ground that comes into view is grey until its answer arrives.
