# core-48: a cluster that starts under a large overload is late for minutes

**Found by** [the benchmark of 100 million phones](overload.md#at-100-million-phones), with the servers on eight cores, in one run.

**How it showed.** The cluster could keep up about 17 million reports an epoch, and was offered 82. It took the first two epochs nearly whole, and verdicts came up to 102 s late.
Six later epochs were cut to 7 to 10 million, and the eighteenth was still 28 s late. With the leader killed meanwhile, 2% of the reports were `unavailable`, and 81% of the counts got 503.

| Cause | Fix |
|---|---|
| A proxy had no limit until it had timed a large tally, and the epoch in hand is never cut. | It starts slowly, as TCP does: a million reports for each core, and at least 4 million. Its pace raises that. One that joins a running cluster starts from the others' pace. |
| The first tally also indexed the 10,000 places, for a cold CPU-second on each proxy. A few early reports make that epoch tiny, so it passed for a very slow pace. | Places are indexed as soon as a catalog comes, and the wait for that is not timed. |
| A shed epoch lists its patches. For each such epoch of each count, a gateway then walked all of the country's districts. It took over 3 ms a question, from the proxies' cores. | It walks those that the area overlaps. |

**Runs.** Four proxies, four storage servers and a gateway on two cores, from cold, with 250 counts a second. One run each.

| With | Offered | Served in the first epochs, in millions | Slowest verdict | Failed counts |
|---|---|---|---|---|
| The first limit | 21 million | 6.6, 2.4, 2.1, 1.8, 1.9, 1.8 | 39 s; 15.6 s in the seventh epoch | None, but their median took 27 s |
| And the districts, under a profiler | 17 million | 0.5, 0.1, 0.1, 0.1, 0.3, 0.4 | 26 s | None; 0.5 s |

The second run showed the indexing: its first tally took 12 s for almost no reports.

**A wrong guess.** After the first run we blamed the sealer's work on coverage, since four proxies stood in and each repeated it. Timing each step showed half a second.

**Not built.** Timing a scan of made-up phones at the start would measure cold code, and cost every small cluster a second. Cutting the epoch in hand throws away the scarcest work.

**Cost.** A cluster that could take more than the first limit sheds for its first epochs. Its sources are not complete for a carry anyway.

**Tests.** In `ScarceCoresTest`, a tenfold load from cold is now counted within 15 s in every epoch, and slow indexing sheds nothing.
The earlier test of a first tally that lasts two epochs remains, on cores ten times slower than the first limit assumes.

**With all three fixes**, 16 million phones from cold on four cores took 23 s at worst, and were in time from the fourth epoch. That rest is listed under core-16.
[100 million](country-on-eight-cores.md#at-100-million) took 26 to 31 s in their first epoch, with no failed count.
