# feed-45: a Kafka member floods full proxies, where it should pause

**Found by** a model tester, on release 0.5.0.

**How it showed.** Under an hour's carry, a member met 30 minutes of a topic. Of 1.9 million records, 0.9 and 1.2 million were `overloaded`, and their offsets committed. 20,000 idle phones read 10,658 and 7,119, with `complete: false`.
A clean deploy at 75% of the proxies' limit did the same with the records that it read again: 75,000 phones read 65,919.

**Cause.** A member pauses by `Feed.hasRoom`, which sees the feed's own buffers, and not what the proxies can take.

**Fix.** Each proxy tells a feed how many reports of an epoch it can hold for its source, beside what other sources lately sent. A member's share of that is its share of the partitions.
While it has a backlog, it reads no faster than spreads that share over the epoch. If it has gained nothing after about two epochs, the load itself is too large, and it leaves that to be shed as before.

| Option | Why not |
|---|---|
| Pause once the proxies shed | A share falls for the whole epoch, so the rows that were sent already are lost. |
| Read shed records again | Proxies may have forgotten a shed phone, and then refuse its older reports. |
| Always wait | In a lasting overload every count would be a carry old, where a shed one is fresh and scaled up. |
| Send a whole share at once, and then wait for the next epoch | The first fix. A member that took partitions over inside an epoch spent their share again, and the deploy still read 59,409. |
| Share the room by what each member last sent | A member that takes over has sent nothing. |

**Tests.** `BackPressureTest`, with one member, three, a second source, and hand-overs. It had 3,865 of 5,400 rows shed, and has none.
`GroupMemberTest.aBacklogWaitsForRoomInLaterEpochs` and `anOverloadIsLeftToBeShedSinceWaitingGainsNothing`.
On a real broker, once each, the tester's backlog had no record `overloaded`, and the deploy read 75,000, complete, in every epoch.

**Cost.** Fresh records wait behind a backlog that is spread over several epochs. A member that starts in a lasting overload falls behind for 24 s before it gives way to shedding.
Two topics whose backlogs begin in the same second, or that share a source, can still overfill an epoch. Proxies of 0.5.0 state no room, so nothing waits for them.

## Uneven partitions

A model tester gave a second member the one busy partition, at 75% of the limit. It got half of the room, fell 9 s behind, and then sent all at once: 22,500 phones read 15,864, with `complete: false`.

**Fix.** Every member sees how fast each partition's end moves (`Inflow`). It takes the room that its own partitions' new records need, and a share of what is spare.
If the topic grows faster than the room, it takes what the others leave, or its share of the partitions if that is more.

Sharing all room by inflow would starve an idle partition's backlog, and let a flush into one partition take the room of the others' live records. That is reasoned, not run.

**Tests.** `BackPressureTest.aBusyPartAndIdleOnesAllGainOnTheirBacklogsWithNoRowShed` fails without the rule. `UnevenPartitionsTest` checks what a member measures.
On a real broker, another model tester's repeat of the case read 22,500, complete, in all eight epochs.
