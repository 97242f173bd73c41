# People, not phones

A model that played a planner and a control room found that the board said "people" and counted phones. Multiplying in pandas worked, but did not reach the board, alerts or CAMARA.

## Where the scale lives

| Option | |
|---|---|
| The partner sends a factor | Each would need the operator's market share, which is a secret and differs by region. The board and CAMARA have nowhere to send it. |
| One value in the catalog, in force at once | It changes closed answers, as [the time zone did](bug-api-2-a-time-zone-changes-closed-answers.md). |
| A value in each manifest | Zones are up to 900 kB, and stored epochs would have none. |
| **A list in the catalog that only grows, each entry from a coming slot** | Chosen. It is in the manifest's stamp, and follows the time zones' rules through restores. Zones that are the same as the last are not stored again, or a monthly calibration would fill the catalog in four months. |

Scaling is one step after the answer is made, so no estimator, sum or cache of hours knows of it. It multiplies the numbers as they are stated in phones, so a partner can check one answer against the other.

## Times before the first scale

The first plan was to refuse them. But the first thing that anyone does is to set a scale and ask for last month, and a replay's time never reaches the coming slot at all.
Until the first scale, a question in people is refused, so no closed answer exists that it could change. It therefore serves all earlier times.
**The cost: a mistyped first scale stays, for those times.** Letting it be replaced until its slot begins would change answers that were given meanwhile. The likeliest mistake, a market share, is refused, since it is under 1.

CAMARA is different: its earlier answers exist, in phones, and its question has no unit. So only hours that begin under a scale are people, and a header says which.

## Naming the unit without changing bytes

| Option | |
|---|---|
| `unit` in every answer | Changes every closed answer. |
| Only when asked | The reader who most needs it has not read the manual. |
| **When asked, and in JSON about epochs of estimator 3** | Chosen, as for [`distinct_by_part`](one-meaning-for-a-field.md). Those epochs begin at `upgrade finish`, when no older gateway is left to disagree. |

CSV gets its columns only when asked. A header that changed with the dates would break a spreadsheet's refresh, and 0.6.0's manual gives the header exactly.
Anything that 0.6.0 refused counts as asking: `unit`, `arrivals`, `flat`, a step of weeks or months, and a heat map's step. A series' points get no field unasked, since they are most of an answer's bytes.

## An area in several zones

Weighting by ground was the first guess. In `PeopleTest` a tenth of the ground has a factor of 4 and 99% of the phones, and the rest has 2. By ground the scale is 2.2, and the truth is 3.98: 45% too few.
That is the usual shape of a city and its countryside. Widening the range to both factors is honest, but leaves the value wrong.
So each zone's piece of a drawn area is counted, by step, and the factors are weighted by those estimates. The range takes the pieces' ranges in the worst direction.
Visitors and the peak use the weights of the mean presence, which is only near the truth.

A named place's pieces can't be counted finer than its cells, and a heat map's cell is small. They go by ground, with a range that holds either factor. An overlap of under 1% of both shapes is ignored, or every boundary file's slivers would widen ranges.
Ground in no zone needs a factor too. A second setting for it was rejected: the smaller zone wins an overlap, so one large zone says the same.

## Reports

- **Weeks and months** start on Mondays and the 1st, as in SQL and pandas, and not at `from` as days do. From 31 January there is no good next month, and `7d` already gives weeks from any day.
- **A date** goes by the zone that the cluster had on that date. The newest zone would move a closed question's window.
- **Arrivals** are the growth of the stored visits since midnight. [They were rejected](one-meaning-for-a-field.md#visits) as the meaning of `people`, since a phone that wakes counts again. As a field of their own they say so, and a window that is not complete lowers its range by its peak.
  Using only the window's own epochs would miss a sixth of a minute's step, so the epoch before is read too.
  On a real cluster, 2,182 generated phones made 2,786 visits to one hall in two hours across midnight, with 6 m of noise and a train every 7.5 minutes. The estimate was 2,799.
  Ranges held at 88 of 90 minutes and at all 19 five-minute steps that had one, with a median error of 10 phones. Nothing drove along its edge, so that is an easy case.

## Live layers

A GET becomes the body of the same POST before anything else sees it, so the parser, the caches, the scopes and the audit log have no second path.
A key in the address would suit Google Sheets, but load balancers' logs and QGIS's project files would keep it, whatever the gateway did. HTTP Basic reaches GDAL and spreadsheets without that.
An address with an unknown parameter leaves no question in the audit log, since that may be a key.

GDAL reads a nested series as one string. `flat` gives a Feature for each row of the CSV; the nested form stays, since its closed answers keep their bytes.

## Speed

These are milliseconds over HTTP, with all eight nodes on three cores of a busy machine: the best and worst of three requests that no cache answered.
There were 400,000 simulated phones, ten minutes of 10 s epochs, 10,000 named squares and 100 square zones.

| In people, by GET | 300 places | 10,000 places |
|---|---|---|
| Now, as JSON (in phones) | 33–46 (36–47) | 1,182–1,373 (1,138–1,167) |
| Now, as GeoJSON | 35–46 | 1,097–1,246 |
| `/v1/metrics` | 32–83 | 1,299–1,557 |
| Ten minutes with arrivals, as CSV | 100–165, by the minute | 2,333–3,225; without arrivals, 2,009–2,648 |

A batch took at most 1,000 places, so no layer or scrape could have the larger cluster. It now takes 10,000.
A circle over about 70 zones took 105–129, against 7–15 in phones: that is the price of weighting by phones.

The worst gap was a heat map's steps, each of which drew its cells and fetched its hour again. They are now summed in one pass. Old and new ran in turn, three times, with three requests each:

| Ten minutes of the service area | A pass for each step | One pass |
|---|---|---|
| No step | 557–1,300 | 550–1,089 |
| 10 steps, 25 MB of GeoJSON | 2,138–2,997 | 1,044–1,527 |
| 60 steps, as CSV | 1,024–1,241 | 225–399 |

Keeping each place's factor, in place of cutting it by the zones in each request, gained nothing that showed above the noise with these square zones. It stays, since real borders have thousands of vertices; that was not measured.
