# leak-38: a cell's point passes for a GPS fix

**Open.** A report whose accuracy is 0, or absent, is taken for a fine fix. In one real cell plan, 14% of 16,129 cells have a range of 0.
If 300 phones all over a cell of 2,500 m report its point, they become a region of 100 m that really holds about one. `PositionUseTest` has the case of 0.

No fix has been tried. This is the plan, for `ReportFilter`, which every way in passes:

- An accuracy of 0 means "not known". The report is `inaccurate`, so its phone stays in the total and is in no region.
- So is one with no accuracy, once k different phones of an epoch have the same point to five decimals or more. That is under a square metre, where k people can't stand.
  With four decimals they can, so a coarser point proves nothing.
- A feed can state an accuracy for the reports that have none.
