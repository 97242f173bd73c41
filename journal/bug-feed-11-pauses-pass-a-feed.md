# feed-11: Two pauses in turn let the feed clock pass a connected feed

**Found by** the `feeds` and `proxies` testers, models. Proxies were paused for 12 s, one at a time. Time then jumped to a faster feed, and 7,500 of the slow one's 34,500 rows were `late`.

**Cause.** A proxy that woke found every lease expired, and followed the first feed that it heard. Its reading never went back, so two such mistakes, however far apart, made a majority.

**Fix.** Only the majority's time never goes back. A proxy's own reading is a vote, which it takes back when it hears the slow feed again. After a stall of 5 s it also stands still for 2.5 s, as after a start,
which covers proxies that are paused together. Allowing for the stall alone would have left the same bug for cuts in turn.

**Test.** `FeedEndingsTest.proxiesThatLoseTouchWithASlowFeedForAWhileDoNotPassIt`, with pauses in turn, cuts in turn, and pauses together.

**Cost.** A replay waits 2.5 s after most proxies have stalled.
