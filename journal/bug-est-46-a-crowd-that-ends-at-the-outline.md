# est-46: a crowd that ends at a drawn outline reads low, out of range

**Open.** **Found by** the study of forecasts.

**How it showed.** At 400,000 phones on seed 2, Port Ansel's stadium, drawn as an area, read 4,502 (3,947 to 5,166) for a true 5,933, and missed all match long. Halvern's read 4,806 for 5,829.

On seed 401, two rows of steady forecasts also missed, probably by their present estimate. Circles around Port Ansel's stadium with no match held 56% and 65% of 48 answers, and Halvern's small squares 84% and 85% of 306. Those were not traced.

**Likely cause.** A cell that the outline cuts has its people spread evenly, though all are on the inner side. `TileEstimator` allows for a wall in each packed cell, but takes the cells' errors to be independent. Around a stadium they all err the same way.

**A fix that was not tried.** Where a cut cell's outer neighbours are blank and its inner ones are packed, the range could hold all its people being inside, added up over the cells and not in quadrature.

**Tests.** `AreaEstimateTest.aCrowdMayEndAtTheOutline` is expected to fail.
