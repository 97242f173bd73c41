# leak-3: one key within its limits stalled or ended a gateway

**Found by** the `partner` and `reading` testers, both models.

**How it showed.** A valid 8 KB MultiPolygon of 98 strips that cross, like a street grid, cost 19 units and took 0.2 s on the event loop. At a twentieth of one key's limits, another key's small counts took 10 s.
Four hundred of them at once ran the gateway out of memory. A bad `crs` name of 8 KB took 0.7 s before its 400, and one of 32 KB took 9 s.

**Cause.** Both the time and the memory of reading a body were guessed from its length. 392 positions that cross become 9,600 vertices, which is some megabytes. Bodies under 8 KiB were read on the loop.
Reading and counting were separate jobs, so every waiting body was read, and held, before any was counted. The pattern for `crs` names takes time by the square of the length.
The same mistake stood in one more place: the body of a GET, of up to 2 MiB, was parsed on the loop and not charged.

**Fix.** A body's length is no longer believed.

- Every body is read off the loop, two at a time for a key.
- What it came to is then charged by its real vertices, in cost and in a memory budget of its own, until its answer is made. A key whose share is full has no more read. This replaces the guess of ten bytes for each byte of text.
- A closed count pays for its vertices too, so one with thousands is not worked out on the loop.
- A `crs` name of over 200 characters is not WGS84.

**An option that lost.** Refusing areas that grow much when they are repaired would keep the old guess true, but a network of streets is a fair question and is within the stated limits.

**Tests.** `CostlyShapesTest`, both of whose cases failed before, and `QuestionSchedulerTest`.

**Cost.** Each question that is not a repeat passes to a worker thread and back once more. The street grid costs about 500 units, not 19.

## More shapes

**Found by** the `clients3` tester, a model.

| Shape | Cause | Fix |
|---|---|---|
| One valid ring of 4,004 positions, with teeth 10 nm apart, that reaches over the service area's edge. It ran a gateway out of memory. | Crossings were counted before vertices are rounded to 0.1 mm. Rounding made millions, and clipping mended them all. | Before an area is clipped, its pairs of edges within 0.1 mm are counted. Over 2,000 get a 400. |
| 25 polygons, each with streets for holes: 9,700 positions became 230,000 vertices. | The limit on crossings was for each polygon. | It is for the whole area, as the manual said. |
| A ring of 4,004 positions that lies mostly outside, asked about epochs before a `set`. Other keys waited 12 s. | Little was left to count, so the question was light, and the area was read again for the older rules on the loop. | It is always read again off the loop. |
| Two holes that only cross were refused as an island in a hole. | One point of the smaller stood for all of it. | All its vertices must be in the larger. |

**Tests.** `CrossingsTest` and `OlderRulesTest`. **Cost.** An area that is clipped has its edges compared once more.
