# api-6: a watch of all places misses alarms around a redraw, for an `--area` key

**Found by** a model tester of the fix for api-1, twice. Release 0.5.0 also misses the second alarm; the first could not be compared. **Open.**

**How it shows.** `/v1/count` gives the key 1,500 for a place, against a limit of 800, but its watch of `"*"` says `ended`.

- With `"from": "-1h"`, a place that is drawn back into the key's area stays ended. A new watch leaves it out too.
- With `"to": "+15m"`, the place ends when a redraw outside the area is announced, not when it begins.

**Cause.** `NamedPlaces.watched` demands that the place be visible throughout the window.

**Also seen,** once: a resume that can't be exact sends full answers for long-retired places. Twelve made an event of 3.2 MB, where a new watch got 0.25. That came with api-1's fix.

**Test.** None yet.

**Leads, from reading.** 0.5.0's `set time-zone` may still change closed answers during an upgrade. A client that holds an alarm for a place retired under 0.5.0 may never get `ended`.
The map may say "Out of date" if its probe gets 429 for 20 s.
