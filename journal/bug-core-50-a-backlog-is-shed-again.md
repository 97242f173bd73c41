# core-50: a backlog makes a later epoch shed with room to spare

**Found by** `chaos`, with seeds 42006 and 42205 on [starved cores](running-the-sources-checks.md). **Open.**

**How it shows.** An epoch takes a backlog of 74,000 reports, and sheds none. Two epochs later, 4% of the usual 28,000 are shed. Answers rightly say `complete: false`.

**Likely cause.** The next epoch's forecast is what the current one has had by the notice, plus what the one before had after it. A backlog that came after the notice is so expected again.
`LoadShedderTest` shows that with no epoch over capacity. The runs did not record the forecasts.

**What is left.** The lesser of the last two epochs' ends would forget a single burst. But a real leap would then be planned for an epoch later, and that was not timed.
