# leak-54: each feed's first dozen phones at a cell's point pass for GPS

**Open.** It is what [leak-38](bug-leak-38-a-cells-point-passes-for-gps.md) left. A feed learns that a point is shared only from its own reports, and has sent the first dozen by then. Three feeds let more than k through.

No feed can mend this alone. Each of three feeds may have seven phones at the point, and to each those look just like seven phones in a lift.
No shard can either, since a point's phones are spread over all of them. So the fix is to judge points where all feeds' reports meet, in the proxies, and before an epoch is released. Tallies would have to carry a sketch of each cell's exact points. That adds work to a report's path, and was not tried. Events that go by a cell plan, or state an accuracy, are not affected.

`SharedPointsTest.severalFeedsTogetherLetFewerThanKPhonesPass` is expected to fail.
