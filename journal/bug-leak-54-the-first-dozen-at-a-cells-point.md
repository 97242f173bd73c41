# leak-54: each feed's first dozen phones at a cell's point pass for GPS

**Open.** It is what [leak-38](bug-leak-38-a-cells-point-passes-for-gps.md) left. A feed learns that a point is shared only from its own reports, and has sent the first dozen by then. Three feeds let more than k through.

The fix is to judge points where all feeds' reports meet, in the proxies, and before an epoch is released. That adds work to a report's path, and was not tried. Events that go by a cell plan, or state an accuracy, are not affected.

`SharedPointsTest.severalFeedsTogetherLetFewerThanKPhonesPass` is expected to fail.
