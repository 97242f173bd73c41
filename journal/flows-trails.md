# Trails: a phone's legs come from its own sightings

**The problem.** A tester, which is a model, found riders counted to stations that they only passed, from stations where they only changed, and stays cut in half. All those answers said `complete`.
Each had its own trigger ([est-76](bug-est-76-the-ration-moved-a-leg.md), [est-77](bug-est-77-min-stay-hid-trips.md), [est-78](bug-est-78-midnight-moved-a-leg.md), [est-79](bug-est-79-an-outage-shortened-stays.md)), and one cause.
A trip's first and last place were read from two things that exist for other ends: the places' *counts*, and the day's *log*. Both leave visits out on purpose, and a visit that is left out gives its leg to the next.

## Options

| | |
|---|---|
| Mend each trigger: keep yesterday's log longer, log refused visits, date a visit earlier | The places' own ration, a shared point and short memory would still move legs. Nobody had found those yet. |
| Follow places in the sweep, from the fixes | It is apart from everything. But it looks once a minute, and would miss most stops at epochs of 10 s. |
| A second set of watched phones for flows | It doubles the work near places, and there is no room in an entry. |
| **Tap the watched phone below the counts** | `WatchedPhone` already knows which places hold its anchor. It now also says when that changes (`Sightings`), whatever the counts make of it. |

## The rule

- `Sightings` are *came*, *left* and *lost*, the last two with whether the `min_stay` was proved. They are made only while flows are on, and go to a resting standby at the end of its journal.
- `Trails` keeps each phone's visits since it left its last stay, at 8 bytes each. The sweep drops those that no trip can use, and eight hours drop the rest. The log is only written to.
- A place is its public id. A visit to a new drawing counts as the day's drawing, and goes on across the change.
- A visit that is open when its trip is known, and began within three minutes of the trip's end, is the last place. A stay is 200 m wide, so with no speeds it begins before the door.
- A lost phone's visit goes on if the phone is next seen in that place within four hours. It is logged, as ending where the silence began, once the phone is seen elsewhere or its hour is about to close.
  So a silence that outlasts its hour gives two visits, as before, but the second has the whole length.
- Nothing can tell when a visit began that began in an outage, or before flows did. `BlindSpell` withholds a median or percentile that such visits can have moved.
- A fault at one station moves legs between others, so a leg with a place is `complete` only if the whole area was. That holds from estimator 4.

## The upgrade

Both holders must spend a ration alike, so they must change rules in the same epoch. A proxy's own catalog may be ahead of the epoch's, so `Terms` and `Decision` now carry the cluster's version.
Until it is 8, `OpenVisits` is the rule of 0.7.0. It then hands its open and logged visits over, so a ride that is under way keeps its places (`FlowSweepTest`).
In one run on real processes, 0.7.0 was upgraded node by node, and finished, each during a ride of 300 phones. Every hour had all 300, between the right stations.

## The test

`TrueLegsTest` plans 40 itineraries over 42 hours, for four seeds: rides of up to 3 h 20 min past up to 12 stations, every kind of `min_stay`, a first midnight, a redrawing, and silences of 6 and 100 minutes with and without a failing source. The table is copied every hour.
The counted trips and legs must be exactly the true ones, and every median within the true lengths. It fails under the old rule.

On Halvern with a report a minute, [the old and new rule counted much the same](bug-est-82-a-missed-stop-moves-a-leg.md). Of the two places with 300 to 1,000 visits, the median dwell was off by about 4.5% before, and 6.9% after; a step is 12%.
The cost in time was not measured. With flows on, a sweep makes one more look-up for each phone that is not at rest.

## Wrong guesses

- That flows needed to hear when a stay is proved. It is enough to hear that as the phone goes, since a visit that is still open when its trip is known has lasted 12 minutes.
- That a redrawing only needed its ids mapped. The new drawing also proves each stay anew, so a visit could be too short on both sides of it (`FlowSchedule.spansDrawing`).
- That a shortened dwell time should make its hour incomplete. With many places some row is always affected, so one long outage would have cost all trips their `complete` for 22 hours.
