# Alerts that page once

**The problem.** With nobody near the limit, 75 places sent 174 changes in an hour, all between `withheld` and `below`. A steady place went `above` six times in 19 minutes.
Partners had to write their own debouncing and delivery. And a watch that is resumed at any gateway must end with a new watch's states, so a gateway can't remember what it has sent.

## Where the state lives

| Option | |
|---|---|
| In the partner's command alone | Every other client would write it again. It would also need every place's count in every epoch. |
| In the event's id | A new watch would differ from a resumed one, and an id can't hold 10,000 places. |
| In the gateway, from the stream's start | The same difference, and it is lost with the gateway. |
| **A function of the last hour's readings** | Chosen, and the only one built. |

A state is raised by one run of readings and cleared by another, and the later run decides. So `Debouncer` reads backwards, and stops at the first whole run. A calm place takes as many readings as `hold` has epochs.
An open stream keeps the readings that it used, only to spare the asking. They are no part of an event's identity, and a change of the catalog drops them.

Hysteresis has no bound by itself: a place may pass the limit once and stay just under it for a week. So only an hour counts. The price is that a place that passes its limit every 70 minutes pages each time.

`hold` could have been the least life of an alert. It is the time since the crowd went, as Prometheus's `keep_firing_for` is, because that is what joins a platform's trains into one page.

Old forecasts are not stored, so a new watch makes them again. They are judged once a minute, which is a sixth of that work.

## What it sends

A simulated hour of 400,000 rough phones, 75 places, and a limit of 450, which several hover at. Each row is one replay of the same stored hour.

| Watch | Changes | Of them, to `above` |
|---|---|---|
| The limit alone | 391 | 94 |
| With `clear` at 85%, and `for` of 30 s | 21 | 1 |
| With a `hold` of 5 minutes too | 7 | 1 |
| A limit of 12,000 alone, twice the stadium's crowd | 0 | 0 |

The other changes are to and from `possible`, which the command does not page for.
At a limit of 1,000, a real Alertmanager paged once for the stadium, and gave one all-clear. The gateway and the command were both killed in between.

| The first event of 75 places, warm, in two runs | |
|---|---|
| The limit alone | 8 ms |
| With `clear` and `for` | 13 and 17 ms |
| With `clear` and a `hold` of 5 minutes | 20 and 32 ms |
| With a forecast, and the limit alone | 24 and 33 ms |
| With a forecast, `clear` and that `hold` | 1.5 and 2.4 s |

The last is slow since a place near its limit takes up to 60 forecasts, each from another epoch.

## Wrong guesses

- **That a forecast's `max` bounds it.** It counts all who could come by: 3,596 for a stop of 30. So quiet stops' forecasts still changed 440 times in the hour, at a limit of 12,000. A forecast of too few is now calm.
- **That a place's whole last hour is its own.** A stop that never had over 930 phones paged at a limit of 1,000. It had been named seven minutes before, and its ground's earlier estimates came from cells. `"*"` now starts at a place's first slot.
- **That one body suits Slack and Alertmanager.** One wants an object, and the other an array. The address's path says which.
- **That a test should end with its all-clear.** Alertmanager got both within its `group_wait`, and paged nobody. A test alert now lapses after two minutes.

An alert in Alertmanager lives for a day, and not Prometheus's four minutes. Otherwise the command's death would send an all-clear in the middle of a crowd.

## `eventsource`

npm's `eventsource` 4.1.1 keeps an id only from an event that has a data field, though the HTML standard keeps it from any. So a quiet watch resumed with no id.
`data: {}` would have broken every client that parses each `data:` line as an answer, this project's example among them. A bare `data` with no colon is a valid empty field, which those pass over.
The event has a name, so `onmessage` does not get it. After a gateway was killed, `eventsource` resumed with the last quiet epoch's id.
