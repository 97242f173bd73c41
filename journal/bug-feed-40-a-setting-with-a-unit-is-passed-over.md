# feed-40: A radius or a stay with a unit was passed over

**Found by** a model tester. An exclusion with `radius: 1.5` and `radius_units: "km"` covered one cell. A place with `radius_m` of 400 got 80 m, and its 300 phones read 0. `min_stay_s` gave no stay.

**Cause.** Each setting was looked up by one name, and every other property was ignored.

**Fix.** `PlaceSetting` reads both, for places and exclusions, in CSV and GeoJSON. A unit may be in the name, the value or a second property, and they must agree.
A look-alike, such as `buffer_m` or `min_dwell`, is refused by name if a default would otherwise take its place. So is a radius that reaches far beyond its polygon.
Refusing every polygon with a radius was rejected, since drawing tools keep it on the circles that they export.

In a report's header, `radiusft`, `azimuthrad` and `speedkts` now stop the feed, as [`accuracyft` did](bug-feed-28-a-unit-inside-a-name.md).

**Tests.** `PlaceFileTest.aSettingIsReadInItsUnit` and `whatOnlyLooksLikeASettingIsRefusedByName`, and `ExclusionFileTest.aRadiusIsReadInItsUnitAndNeverPassedOver`. All failed before. `ReportLayoutTest` has the new names.

**Cost.** A file with an unrelated `diameter` or `turning_radius`, and no `radius`, needs that column renamed. Names in other languages are still passed over.

## A unit that stands apart

A model tester still got one cell for 1.5 km: with the radius in the geometry and `radius_units` in the properties, with `distance_unit`, and with `units: "kms"`. A unit was sought only in the radius's own object, and under two names.
A bare radius is now refused if any of the feature's objects has such a unit, other than metres. `kms` and `yds` are read. Two tests in `ExclusionFileTest` failed first.
A plain `unit` with an unknown value is still passed over, since it may be a hospital's.

## One unit for two settings

A model tester found that the first fix gave a plain `unit` to both settings. With `radius=400,unit=m`, a `min_stay` of `90` became 90 minutes, and `90s` was refused.
A plain `unit` is now the radius's alone, so the first is refused and the second read, as in 0.5.0. Leaving out only `m` was rejected: a hospital's unit `H` would still be hours.
Three new cases of the two tests in `PlaceFileTest` failed first.
