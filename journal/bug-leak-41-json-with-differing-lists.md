# leak-41: JSON counted listed phones while the proxies' lists differed

**Found** by a tester, which is a model, on 0.7.0. 100 phones were added at two proxies, and 3,000 reports were posted to the third. 52 listed phones were `counted`, and 733 others `unavailable`.

**Cause.** Only feeds joined the proxies' lists. A JSON request used its own proxy's, and so did each proxy's screen. So a feed with an old copy had the same hole.

**Fix.** Proxies join the lists as feeds do, with the same class, `ListCopies`. A heartbeat gives the list's version, and a proxy fetches one that it lacks.
It does not fetch while it reads its own file, which mostly gives the same list.

`ListCopies` keeps one list for each proxy, and equal ones are one. The feed's old follower let go of old versions only when it lacked none, so a list that never stopped changing could fill its heap.

| Other option | Why not |
|---|---|
| Each request fetches the lists | Ten million hashes for a request of 100 reports. |
| Refuse JSON while versions differ | They differ at every change, and for good if one file is forgotten. |
| Ask the differing proxies about each batch | It needs no memory, but adds a round trip and a third more traffic for each of them. |

**Tests.** `ChangingOptOutsTest.jsonLeavesOutThePhonesOfEveryProxysListAndNoOthers` and `aProxyWithAShorterListHoldsNoPhoneOfALongerOne` failed first. The tester's run gives 100 `excluded`, and no `unavailable`.

**Cost.** A proxy keeps 9 bytes for each phone of each list that differs from its own. If one is too long for its heap, it takes no reports, and `status` says so.

**Left.** A proxy that has been silent for 5 s has no say, as before. Otherwise a dead proxy would keep phones out that have opted in again. Proxies of 0.7.0 name no version in their heartbeats.
