# An independent try of scopes, exclusions, opt-outs and the audit

**Problem.** These controls had been tested only by their authors. This try used two clusters of eight real processes, keys from `key create`, HTTP and Chromium.
It went by `docs/keys.md` and `docs/places.md`, and by the source: the pages on exclusions and opt-outs were not yet written.

## Ways round a scope

A replayed station held 300 phones, and 1,300 from 15:22:20 for about ten minutes. Every direct question outside a scope got 403: by count, heat map, a resumed watch, and both CAMARA APIs.
`"*"` gave only the key's places. An expiry ended an open stream and a token, and other origins were refused. But the forecast is a second way to read the past, and the check did not cover what it reads.

| Key | Way round | What it read | Now |
|---|---|---|---|
| `--min-step 1h` | Declare one event now, and one at any earlier time. The forecast replays that time epoch by epoch. | The surge's start to within 20 s, from `forecast.peak_time`. With `5m`, moving the event by 10 s moved a step's mean from 654 to 629 to 604. | Events and `peak_time` move to the start of their step. Six shifts within a step gave one answer. |
| `--history 2h` | Declare the coming event 67 minutes ahead. The forecast replays the 67 minutes before the earlier one. | The surge of three hours ago, as 300, 551, 1,060 ... 553, 300 | 403 |
| `--history 30m` | Ask for a plain forecast at the same time on the next day. | Yesterday's surge, as 354 rising to 1,056 and falling to 301 | A forecast learns only from days in the history. |
| `--places` | Give a bad `step`. A place that exists got 400, and any other name 403. | Whether a place has a given name | Ground is checked first. |

The manual admitted the third. Keeping it would give a key with a short history better forecasts. It was closed since `usual` already kept to the history, and an operator who wants the best forecast can give 84 days.

A wrong guess: the first runs of the event trick gave flat forecasts, and it seemed harmless. The replayed time had no hour of data before it. With that hour, the whole curve came out.

**Still open.**

- Any area shows the rest object's weight. With 3,000 phones and one exclusion, a crowd of 400 there moved `max` from 360 to 760 for a key whose area was 13 km away. Leaving the weight out of `max` closes nothing, since `count` holds a known share of it.
  It says nothing of where, but excluding ground does show its crowd to keys that could not see it before. A fix would give a limited key numbers that don't depend on that weight at all.
- A strip 8 m wide at an area's edge, 80 m from a temple that filled from 160 to 560, had a `max` of 180 and then 260. That is its regions reaching out, as the manual says.

## Fair questions that were refused, and other faults

| Found | Now |
|---|---|
| A key with a round area opened the map on no heat map, since only rectangles inside the area were answered. | Cells outside the area are blank, and the map leaves them grey. |
| With `--min-step`, `from` equal to `to` got 403. | It is a moment. |
| `"*"` got 403 for all places if one had been outside the key's area before it was redrawn. This was seen in the source, and then in a test. | That place is left out. |
| `--history 1h --min-step 1d` was taken, though one step is longer than the history. | Refused |
| `set json-opt-out=`, as from an unset shell variable, ended the list. | Refused; `none` ends it. |
| A place was redrawn 20 km away, its keys followed it, and the trail did not say where. | The line has its bounds. |

CAMARA's density still gets 403 if the hour of `startTime` begins before the history, since it counts whole hours. A `--min-step` key's heat map is a period's: the map's first view cost 7,160 units.

## What survives

After each of these, a scoped key kept its scope, a revoked key got 403, all three proxies refused a listed phone and an excluded position, and `audit` had every line.

- A restart of everything.
- The folders of a gateway, a proxy and a storage server put back from before the changes.
- The same for every proxy and the gateway.
- Every disk lost, and a backup from before the changes restored from the operator's folder.
- Every disk lost, and a later backup restored into folders from before the changes.

An old backup in old folders was not tried: nothing there knows of the changes.

`key`, `place`, `exclusion`, `source`, `set`, `cert add`, `cert revoke`, `cert renew` and `restore` each left a line. `up`, `down`, `node start`, `node stop` and `backup` leave none.
Adding, draining and removing nodes, `gap declare`, `clock accept`, `reopen` and `cert rotate` were not tried.

## Opt-outs and excluded ground

Under `--country IT`, twelve spellings of a listed number were refused over JSON. Three were counted as other phones: full-width digits, a `sip:` address and `msisdn-` before the number.
A list that was cut off in a name kept its phones out. One that ended in `# end` let a phone back, and dropped another, in the next epoch. A missing list ended `feed` with 1, and made proxies answer JSON with 503.

When 400 phones came to excluded ground, the estimate around it went from 1,247 to 1,218, and beside it from 377 to 365. No region over it gained weight. Its cells had no numbers, and its place's stored counts stayed blank.
`dump --place` prints those as 0, and does not say that the ground is excluded.
The map drew the ground in violet. But a place that was 99.5% excluded, with 560 phones in it, was headed "Withheld: too few phones are here", and named the exclusion only in its last line. Both are still so.
