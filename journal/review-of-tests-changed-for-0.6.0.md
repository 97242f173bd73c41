# The tests that changed for 0.6.0

Model testers who had not written the fixes compared each changed test with release 0.5.0's, mostly by reading. Those that are not named here were as strict, or had demanded a bug.

| Test | Finding | Since |
|---|---|---|
| Replays: eight deleted, and nine loosened | Five guarded a thin ending's true rows, which were then refused with exit 0. Others guarded pipes with many fast clocks. | Larger thin ends are no longer dropped. **None is restored,** and the old ones still fail: see [feed-2](bug-feed-2-few-phones-move-time.md). |
| `SwitchedOffPhonesTest`, `BadRowsTest` | A sudden mass switch-off may now read `null`, and the tests don't say from what size | **Still looser** |
| The checker's `AnswerCheck`, and one planted bug | It allows an open range whenever `coverage` is `null`. The plant is cruder. | **Still looser** |
| `ProxyCluster` | Its clusters with no holdback never run version 6 | Not changed |
| `LearnedForecastTest` | A new area may read two hours of three days from storage, where it read none | **Still looser,** as the cost of [est-64](README.md#bugs) |
| `UsualLevelTest`, `CountryReadsTest`, the checker's `RouteCheck` | They had stopped holding for older epochs | Restored |
| `OptOutListTest` | It had stopped covering old phone keys | Restored |
| `LocalClusterTest` | Exact, but it no longer covers a feed of version 5 | Not changed |
