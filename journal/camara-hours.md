# CAMARA's hours, and its release 1.0.0

Population Density Data answers in whole clock hours. Throng cut the first and last to the period, so a client that keyed its data by the hour got keys that it did not expect. Release 1.0.0 got 404.

| Option | Why not, or why |
|---|---|
| Label the hour, and count only the period | Two questions would get two numbers for the same hour, and 20 minutes of a match would pass for its hour. |
| Count all of the hour, with the forecast for its rest | A past question would hold a forecast, which the specification keeps apart. |
| `NO_DATA` for an hour that is not over | Every question about now, and nearly every one about the next hour, would get nothing. |
| **Count all of the hour that lies on the period's side of now, and within the horizon** | An hour that is over has one value, whatever part of it is asked for. |

**Cost.** One gap takes a whole hour's value away, and so does a cluster's start within the hour. A short question now costs an hour's work for each cell.

A wrong guess: that 1.0.0 only added lists of geohashes. It keeps the field `pplDensity`, but changes its unit from people in a square kilometre to people in the cell. Serving 0.3's numbers under the new address would have been 60 times too high at the default precision.

## The test scenarios

Each API comes with Gherkin scenarios. The tests in `throng.gateway.camara` cover those that apply, on real gateways and storage
servers in a seeded world, and check the numbers against `/v1/count`. This is not a CAMARA certification.

### Population Density Data

From release r3.2 (0.3.0). 25 of 28 pass.

| Scenarios | About | Result |
|---|---|---|
| 01, 07 | A future period; a past one | Pass, taking a cell that overlaps the area to be inside it |
| 02, 03 | An area partly served; not served | Pass. For 02, a whole cell must lie outside. |
| 04, 05 | Callbacks | Don't apply: refused |
| 06 | A chosen precision | Pass |
| 400.01 to 400.03 | Missing and malformed fields | Pass |
| 400.04 to 400.06 | A bad credential, token type or sink | Pass |
| 400.07, 400.08 | No polygon; too many points | Pass |
| 400.09 to 400.13 | Times out of reach or out of order | Pass |
| 401.01 to 401.03, 403.01 | Tokens | Pass |
| 422.01, 422.02 | Too fine; too big | Pass |
| 422.03 | Too big even for a callback | Fails. It sends no `sink`, and with no callbacks there is only one limit, so it gets 422.02's code. |
| 429.01 | The rate limit | Pass |

Release r4.3 (1.0.0) has the same cases under other numbers, with the same results. Of its new ones, those on geohash lists (04 to 06, 400.14, 400.15, 422.05),
on malformed bodies (400.16 to 400.21) and on refused callbacks (422.06, 422.07) pass.

### Region Device Count

From commit `c855ee8`, the merge of release r2.2 (0.2.0). 17 of 21 pass.

| Scenarios | About | Result |
|---|---|---|
| 01 to 05 | Served, partly served, not served, too few, a period | Pass |
| 06, 07 | Filters; callbacks | Don't apply: refused |
| 08, 09 | Missing and malformed fields | Pass |
| 10, 11 | A bad credential or token type | Pass |
| 12 to 14 | Tokens | Pass |
| 15, and the unnumbered one | One time alone; times out of order | Pass |
| 16, 17 | A bad circle; no polygon | Pass |
| 18 | Too many points | Fails. It expects `INVALID_AREA`, but the same release's schema does not allow that code, and gives `INVALID_POLYGON_AREA` for this case. Throng follows the schema. |
| 19 | Too big | Pass |
| 20 | Too big even for a callback | Fails. It sends no `sink`, and with no callbacks there is only one limit, so it gets 19's code. |

## The code for each refusal

| Limit | Past it, after `POPULATION_DENSITY_DATA.` |
|---|---|
| A simple polygon of 3 to 15 points | 400 `INVALID_AREA` |
| The hour of `startTime` within the retention | 400 `MIN_STARTTIME_EXCEEDED` |
| `startTime` at most 1 hour after `now` | 400 `MAX_STARTTIME_EXCEEDED` |
| `endTime` at most 1 hour after `now`, and 7 days after `startTime` | 400 `MAX_TIME_PERIOD_EXCEEDED` |
| The period on one side of `now`, give or take three epochs | 400 `INVALID_TIME_PERIOD` |
| `precision` at most 7, the default, and geohashes no longer | 422 `UNSUPPORTED_PRECISION` |
| Cells × intervals at most 2,000 | 422 `UNSUPPORTED_SYNC_RESPONSE` |
| No `sink` | 422 `UNSUPPORTED_ASYNC_RESPONSE`; in 0.3, `UNSUPPORTED_REQUEST` |

| Limit | Past it, 400 and `REGION_DEVICE_COUNT.` |
|---|---|
| A simple polygon of 3 to 15 points | `INVALID_POLYGON_AREA` |
| A radius of at least 1 m | `INVALID_CIRCLE_AREA` |
| A period of at most 366 days | `UNSUPPORTED_SYNC_RESPONSE` |
| No `filter`, no `sink`, and `endtime` at most 1 hour after `now` | `UNSUPPPORTED_REQUEST`, as the specification spells it |

| Status and code | Cause |
|---|---|
| 400 `INVALID_ARGUMENT` | A malformed field or `x-correlator`. An unknown field too, in the body, its area or the address: `startTime` for `starttime` would otherwise count the present. |
| 401 `UNAUTHENTICATED` | The token is missing, not valid or expired, or its key was revoked. |
| 403 `PERMISSION_DENIED` | The token lacks the scope. |
| 404 `NOT_FOUND`, 405 `METHOD_NOT_ALLOWED` | Another version or operation; another method. |
| 413 `PAYLOAD_TOO_LARGE`, 415 `UNSUPPORTED_MEDIA_TYPE` | A body over 2 MiB; a compressed one. |
| 429 `TOO_MANY_REQUESTS`, 503 `UNAVAILABLE` | [As in the partner API](../docs/reference/api.md#errors), with `Retry-After`. |

Density is rounded so that its range never narrows: `minPplDensity` down, `maxPplDensity` up, and `pplDensity` to the nearest, but at least 1.
