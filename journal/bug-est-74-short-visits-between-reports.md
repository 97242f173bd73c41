# est-74: flows miss short visits between reports, and their ranges don't say so

**Found by** [the acceptance table](flow-answers.md#the-acceptance-table), through running clusters. It is open, and has no marked test.

**How it shows.** With one report a minute, the legs at flow places were 8 to 22% short, and their ranges held the truth 0 to 25% of the time. With one every 10 s, they held 90 to 92%.
Median dwell times were off by 10 to 14%. Trips between zones are not affected.

**Cause.** A visit with a `min_stay` needs two reports inside the place. Manifests don't state how often phones report, so a gateway can't widen the range.

**What to try.** A period could state the usual time between a phone's reports. A place whose `min_stay` or usual visit is under twice that would then have no `high`, as under `blur`.
That changes closed answers, so it belongs before the first release that has flows.
