# A review of the ledger's changes, changed tests, new limits and stored facts

The reviewer, a model, wrote none of `b26f4d97..cf1aa070` but this review's three commits. It read the diffs, and ran only the tests that it changed. It made no fault run.

## The ledger

It found no way to two leaders' decisions, a vote from an old or empty disk, or two cloaks of an epoch in storage.

| Change | Why it is safe |
|---|---|
| A voter takes the lead; the old detectors go | It is an ordinary election with no pre-vote. Each vote request passes the candidate's gate and the voter's. A detector only chooses when. |
| The timeout stretches to 6.4 s | If every voter answers, an open election shows in its candidate's term. If not, the gate waits 6.4 s. |
| Voters probe each other with a pre-vote | Its term is 0, which no gate admits, so Ratis never sees it. |
| Followers rehearse sealing, and more stand in | They only offer a release to the ledger. `Publisher` sends what is committed, and nothing else. |
| Followers rehearse publishing | This does reach storage, but with the committed bytes, and after the same notice and `confirmHistory`. |

No test held the gate's longer wait. `StartGateTest.fourOfFiveStartAndOneRestartsWhileAnotherIsDead` now does: with the wait taken out, the gate opened after 2.6 s, and the test failed.
The gate still assumes that an unheard candidate is not paused for longer than it waits.

## Changed tests

| Was looser | Now |
|---|---|
| `ScarceCoresTest`'s tenfold leap could admit twice the best rate | A quarter more, as at first. It admits 1,030 of 1,000 at most. |
| `SlowTallyTest.itStaysAHolder…` looked at one epoch after the crash | Three again, with nothing shed and no table lost. It does not ask for a `coverage` of 1, as it once did. |
| `PlaceErrorsTest` lost its busy square | It is back. |
| `PatchCheck` passed over a patch with only lapsed phones | That needs k too. |

| Still looser | By how much |
|---|---|
| `ScarceCoresTest`'s leap before any tally | Its forerunner allowed 16 s from the fifth epoch. This has no limit for ten. The first eight take 31, 29, 27, 25, 23, 21, 15.7 and 15.3 s. |
| `PatchObserverTest`'s control | The observer must be sure in 1 trial of 20, and was in all 8. Counts now come in groups, but a much weaker observer would pass too. |
| `PartnerIT` | Nothing runs the example's "expected" and "no estimate" lines. A range that reaches over the threshold was unknown, and is now calm. |
| `ReplayEndingTest` | One true recording, which was replayed whole, needs `--to`. |
| `PromisesIT`'s run that kills the leader | It excludes ground, so answers with blanks for that are not scanned. The other runs scan all. |
| The fault run's old hours | They name their catalog, so they are no longer as 0.4.0 wrote them. |
| `CountCheck` | It does not compare a forecast with `earlier_days: null`. That is as documented, but it would pass if all were so. |
| promises.md's unseen losses | "160 in one place" is now "in each tile". Phones that never had a fix (under 2%), a small town of seldom phones, and a loss that differs within 400 m or among moving phones are new. |

All but `ReplayEndingTest` and the unseen losses have since been [restored](restoring-the-checkers-rules.md).

These are as strict, or follow a change that the docs state:

- `SavedDataIT`'s 264 is for a new epoch, whose `max` has two holdbacks. Released epochs have no notes, their answers are still compared exactly, and no fixture or correction changed. The changelog has the higher `max`.
- `VisitsTest` lost est-7's marked test, with the move to a limit. `UnprovedStaysTest` merged two tests, and kept the tighter bound.
- `withoutTrail()` leaves out only what the proxy writes, which `AuditTrailTest` and `PrivacyRecordsTest` check. `AuditLogTest`'s file grew with its lines.
- `PaceTest`'s first tallies take twice as long, since a new phone now counts double. `BackupIT` clears the proxies' notes, as a reboot would.
- `ClosedPlacesTest` takes version 3 or 6 after a disk is emptied. Both are right, and the content and every proxy's agreement are still exact.
- `RouteCheck` and `OrderTest` follow the CSV's empty cells. `CarryModel`, `PlaceCheck`, `ReportCheck` and `ServiceCheck` are as before with no exclusions, since `ExclusionCheck` fails any wrong `excluded`.
- The storage, restore, lost-history, coverage and fault-simulation tests have more cases or seeds.

## New limits

| Row | Finding |
|---|---|
| A road along an outline | It stays. Its two runs need fixes that lean, and a fix for those that don't is untried. The range did not hold light traffic, which is [est-47](bug-est-47-light-traffic-at-the-edge.md). |
| A recording's clocks | [A bug again](bug-feed-2-few-phones-move-time.md) |
| A cut opt-out list | A bug, [leak-23](bug-leak-23-a-cut-opt-out-list.md) |
| A crowd on excluded ground | Argued, and not measured, so it is [leak-24](bug-leak-24-a-crowd-on-excluded-ground.md) |

The older rows for a cut CSV and a phone with two names were not reviewed. Their answers seem to say no more than those for a recording's clocks.

## Newly stored facts

| Fact | Finding |
|---|---|
| Notes that are added to a stored number, and the edge's rim | [leak-22](bug-leak-22-notes-under-k-and-the-minimum-area.md) |
| `NoVelocityPatches` | A tile or more, with k phones before and after the holdback. The checker does not look at that. |
| Lapsed phones, and those with no fix | They pass `Patches.hold`, as the counted ones do. What does not show is shared out by numbers that do. |
| A tile's spread | One rounded number, from held-back counts. The privacy bound left it and the lapsed phones out, and now names both. |

## Runs after the review

On 90749f93, `chaos --full-size` passed with seed 9301, and the clients' record (seed 77, 355,288 reports) broke no promise.

`bench --rough --warmup 40s --duration 80s`, in turn on 32 cores, took 1.96, 1.75 and 1.71 cores at b26f4d97, and 2.21, 1.74 and 1.76 after all these changes. Count p99 went from 13.4, 8.9 and 8.5 ms to 23.9, 10.0 and 9.7.
The first new run failed that gate, on a contended host. The changes were not timed one by one.
