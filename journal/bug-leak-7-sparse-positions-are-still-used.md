# leak-7: positions that were refused as `sparse` are still used

**A limit. Every rule that makes the refusal true shows more of one phone than the bug does.**

**Found by** the `privacy` tester, a model.

**How it shows.** Refusal was said to drop the position. But 360 refused phones in a suburb's named place gave an estimate of 358. A lone clinic's 240 visitors,
all refused, gave 250. And 19 refused phones added about 18 to their cell's weight when 110 others came in the next epoch. Refused phones also show in
coverage's districts. Every such number keeps its holdback and k. What was false is what the verdict told the operator.

**Cause.** A tile is known to be sparse only once all shards are summed. By then `ShardScan` has given the position to the places, and kept it for
carrying and for coverage. `RowOutcomes` only labels the verdict afterwards.

## Why the promises can't all hold

With 19 phones in a tile, all must be refused. With 20, all must be `counted`, and so be carried and be in their places' counts. If a refused position has no effect, the twentieth phone moves a
stored number by 20, where every holdback was sized for 1. Hiding that takes twenty times the noise, so a place would be blank under some 1,300 people. The only other way is a noisy threshold, which refuses reports in fuller tiles.

## The attempts

```sh
./study RefusalStudy    # about half an hour of CPU
```

Each rule drops a refused tile's positions before the shipped `PlaceCloak` and the carry see them. The observer tests one phone's stay in a thin tile, from the tile's objects and the `present` of a named suburb around it.
It knows every other report, and the tile has the number of phones that suits it, which phones of its own can ensure. Each figure is of 200 stays. The last two columns are of Halvern at 03:00, with 400,000 phones and with 4 million.

| A tile's positions are dropped | Others in it | Sure of 5 minutes | An hour | 8 hours | Wrongly sure, of 150 | Reports refused | Tiles of k or more, refused |
|---|---|---|---|---|---|---|---|
| **Never, as shipped** | 19, 82 or 99 | **0** | **0** | **0** | 0 | 0.68%, 0.03% | 0 |
| Under k | 19 | 99% | 99.5% | 100% | 0 | 0.68%, 0.04% | 0 |
| Under k + 20 ± 4 | 39 | 0 | 7% | 62.5% | 4% | 1.3%, 0.12% | 13%, 11% |
| Under k + 40 ± 8 | 59 | 0 | 2.5% | 70.5% | 0.7% | 2.1%, 0.21% | 22%, 18% |
| Under k + 80 ± 15 | 99 | 0 | 2% | 71.5% | 0.7% | 3.5%, 0.37% | 32%, 25% |
| If it releases nothing, which storage sees anyway | 82 | 0 | 4.5% | 75.5% | 0 | 3.4%, 0.38% | 31%, 26% |

The target for a single stay is 2%. More noise in the threshold does not help, and the last rule's decision is public already, so it is not the threshold that leaks. A tile near a noisy threshold comes and goes, and the observer sees when.
While it is out, the suburb's number shows its own slow noise without the phone. That noise is what hides a long stay.

The rules were built in the study, and not in the sealer, where they would also need a second scan of every shard. The study counts a phone in a place in just the epochs that its tile is taken. The shipped anchors would keep it there for up to two minutes more,
and the ration would stop counting it, and all its neighbours, after six returns. That would weaken the observer by making the place's count wrong.

| Not built | Why not |
|---|---|
| Keep the verdict at k, and use a position only past a noisy threshold | It comes and goes in the same way, and drops reports that were acknowledged. |
| Give the verdict only once the carry is over, and call a report `counted` if a later epoch or a place used it | It stores what is stored today, under another name. A lone visitor would be `counted`, where the promise is to refuse it. |
| Drop only the carry | The same step of 20 shows in the next epoch's regions, once others come. Phones that report in turn might never make k. |

## Why no other rule can do better

Those five might only have been badly chosen, so a second attempt looked for what all rules share. Any rule refuses a phone that is alone in its tile, and counts it among 600 others.
An observer with 600 phones of its own, which [privacy.md](../docs/reference/privacy.md#what-is-left) allows for, can bring about either in any epoch. `SwitchObserver` takes them away for every other report of a phone that reports each 30 s, and has them back in the next epoch.
If the refused position is dropped, the phone is then out of the counts for half of each minute, at times that the observer chose. The difference between the halves has none of the slow noise that hides a stay. No threshold comes into it.

```sh
./study RefusalStudy switching
```

| It reads | A refused position is | Sure of 5 minutes | An hour | 8 hours | Wrongly sure, of 150 |
|---|---|---|---|---|---|
| The tile's regions | **Carried, as shipped** | **0** | **0** | **0** | 0 |
| | Not carried | 0 | 7% | 89% | 0.7% |
| A named place's `present` | **Counted, as shipped** | **0** | **0** | **0** | 0 |
| | Dropped | 0 | 7.5% | 90.5% | 0.7% |

| Also not built | Why not |
|---|---|
| A threshold that opens high and closes low, so that a tile does not come and go | The observer's phones open and close it all the same. |
| A holdback for each tile of a place, never under k, so that a sparse tile adds nothing | It would hide the switching in `present`. But each tile would hide about 66 phones, so a suburb of 36 thin tiles would be blank. It does nothing for `visits` or for the carry. |
| Carry no phone at all, so that there is nothing to switch | Counts were [39% short](late-reports.md), and a phone that is not carried goes off and on by itself. |

The same holds for `coverage`, where a phone's tile would be switched. That was not measured.

**What was done.** feeds.md and privacy.md say what really happens.

**Tests.** `RefusedPositionsTest` has one for the carry, one for places and one for coverage, all expected to fail. `ObserversTest.droppingPositionsAtExactlyKShowsTheLastPhoneAndKeepingThemDoesNot` and `droppingRefusedPositionsLetsAnObserverSwitchAPhoneOffAndOn` keep the observers working.

## It is a limit

The switching observer needs nothing but that a lone phone is refused and one among 600 is counted, which the promises require. So its 89 to 90% is what every fix would leak, and the bug is now [a limit](../docs/reference/limits.md#privacy).
The studies were not run again for that. `RefusedPositionsTest` now holds the carry and places to what the manual says. Its case for coverage is deleted.

## The promise

P7 and the library's `Verdict.SPARSE` still said or implied that the position was dropped. They now say that it is in no region of that epoch, but is carried, and counts in named places and `coverage`. Nothing that is stored has changed.
