# api-6: a watch of all places misses alarms around a redraw, for an `--area` key

**Found by** a model tester of the fix for api-1, twice. Release 0.5.0 also misses the second alarm; the first could not be compared.

**How it shows.** `/v1/count` gives the key 1,500 for a place, against a limit of 800, but its watch of `"*"` says `ended`.

- With `"from": "-1h"`, a place that is drawn back into the key's area stays ended. A new watch leaves it out too.
- With `"to": "+15m"`, the place ends when a redraw outside the area is announced, not when it begins.

**Cause.** `NamedPlaces.watched` demands that the place be visible throughout the window.

**Also seen,** once: a resume that can't be exact sends full answers for long-retired places. Twelve made an event of 3.2 MB, where a new watch got 0.25. That came with api-1's fix.

**Fix.** A place is in `"*"` exactly while its present drawing lies in the key's area. Any part of the window in which it lay outside is counted in that drawing, which the key may ask about anyway.
Without `above`, `"*"` had the same mistake: it dropped a place once a redraw was announced. An ended place now gets only its present count.

**An option that lost.** Hiding from a key every drawing outside its area is simpler. But `/v1/count` would then give the old ground's count under the place's name, in silence, where it now says 403.

**Tests.** `ResumedWatchTest.aPlaceAlarmsExactlyWhileItLiesInTheKeysArea` and `anEndedPlaceGetsOnlyItsPresentCount`.

**Leads, from reading.** 0.5.0's `set time-zone` may still change closed answers during an upgrade. A client that holds an alarm for a place retired under 0.5.0 may never get `ended`.
The map may say "Out of date" if its probe gets 429 for 20 s. Seen once: a running watch of `"*"` ends with 400 when its places pass the limit of 1,000.
