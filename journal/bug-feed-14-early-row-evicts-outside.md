# feed-14: One early row made a replay drop an epoch's `outside` rows unsent

**Found by** the clients tester, a model. One `inaccurate` row that was 8 minutes fast, among 5.3 million, left 4,840 phones counted after they had reported from outside.

**Cause and fix.** As in [feed-1](bug-feed-1-eviction-refuses-crowd.md): a whole buffer was refused for its first row's age. These rows now wait with all others, and are given up one by one.

**Test.** `ReplayTest.anEarlyRowFromOutsideIsRefusedWithoutTheOthersOfItsEpoch`.
