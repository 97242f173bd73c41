# feed-42: Platforms over 80 m from their station were in no place

**Found by** a model tester. 300 phones on a platform 110 m away read 0. In Lyon's feed, 43 stations held none of their platforms.

**Cause.** A station's parts were dropped, and its place was a circle around its own point.

**Fix.** The place is the convex hull of that circle and of one half as wide around each platform, entrance and boarding area. A part over 1 km away is taken for misfiled, and a platform is then its own place.
A union of circles was rejected: each separate piece must cover the minimum area, and the way between two platforms would be outside.

**Test.** `PlaceFileTest.aStationCoversItsPlatformsUnlessTheyAreTooFarToBeItsOwn`, which failed before.

**Cost.** Stations are larger, so more neighbours may break the limit of three places to a point. Each is listed. A station that was added earlier keeps its circle until it is retired and added again.
