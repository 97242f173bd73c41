# What a gateway's counts and boards cost

## The problem

The city is to take 1.33 cores in all, and its gateway alone took 1.15. A board of 300 places is to take 50 ms, and took 155. **Both are still missed.** This entry has what was gained, and what stands in the way.

One cluster had 4 million rough phones, 14 days, 300 places, three proxies and six storage servers. Two gateways got the same 1,000 counts a second of the benchmark's mix, side by side, and a board in each epoch. All of it ran on 14 cores of a Xeon, whose other cores were busy.
That machine is slower than the benchmark's EPYC: the old gateway takes 1.6 cores on it. So only the ratios carry over. Each comparison is one run, and **the city's benchmark was not run again.**

## Where the time goes

These are shares of the old gateway's samples. It computes, or waits for memory, and no method has over 2% but the socket's write.

| | Share |
|---|---|
| A new area's learning: the fit 9, earlier days' sums 9, today's marks 4, the rest 2 | 24% |
| Predictions, and the forecast from them | 18% |
| Stored epochs | 15% |
| Waking threads, and waiting on sockets | 9% |
| Reading the question; JSON; writing to the socket | 4%; 3%; 5% |
| Collecting, of which marking the old generation | 7 to 11%; 4 to 8% |
| Plans, keys, futures and the compiler | The rest |

## What each change gained

| Change | Gain |
|---|---|
| **Marking starts when 70% of the heap is old.** G1 had left room for a young generation of 440 MB, so with the caches full it marked without pause. | Marking fell from 8.4% of the samples to 1.1%. |
| **Huge pages for the heap,** on Linux | With the last three rows: 1.40 cores for 1.52, and p50 2.1 ms for 2.4. Both gateways had the row above. |
| Both of those | 1.31 cores for 1.61, and p50 1.9 ms for 2.2. The new one answered no boards in that run, by a fault of the set-up, which is about 0.05 cores. So the gain is about 15%. |
| A place of a board goes to the threads three times, not six. Its usual level is worked out in the last step. | With the next row, a board took 240 to 310 ms, where the first run's old gateway took 320 to 480. With this row alone it took 310 to 420, which is within the noise. |
| While any batch is under way, light counts go to the threads too, and leave it the loop | The median board took 260 ms for 380, with huge pages |
| [Light bodies are read in groups](bug-core-86-a-cold-gateway-refuses-counts.md) | No count was refused in the first 10 s, against 476. It was undone, since it let large shapes fill the heap. |
| Fewer objects for each stored epoch; a sample's sums are not copied | Not timed alone. A period's heat map shows no clear gain. |

In the two runs, 304,000 answers about the same epochs were compared, and had the same bytes. So had every board of the second run.

[Huge pages had gained nothing](timetables-from-tiles.md#what-failed) on the quiet EPYC. On this virtual machine they did, so they may not carry over. They cost little: a gateway's heap starts at 640 MB.
A fixed threshold leaves G1 less time to mark when the old generation grows fast. That risks a full collection's pause, and not the heap. It was not tried with 100,000 places.

**A gateway also has a thread for each core now,** from 8 to 16, where it had one for two. A key may use all but four. So on 16 cores a key has 12 threads for 4, and on 8 or 32 nothing changes. [The interfaces' timings](the-interfaces.md) show it.

## What stands in the way

- **The counts.** Two fifths of the gateway is the forecasts of areas that were never asked before, and [three earlier entries](the-citys-cores.md) have tuned those loops. Halving it needs forecasts that learn less, and those must be scored first.
  With about 1.0 core for the gateway, the proxies and storage would have 0.33, and they take 0.9 with no question.
- **The board.** A place takes the threads about 1 ms: its prediction 31%, its forecast 25%, its stored epochs and visitors 16%. It took the loop a quarter of that, so 300 took about 80 ms of the loop alone, on this machine.
  The loop's part is plans and look-ups in a dozen caches, none over a tenth of it. So 50 ms still needs [one plan for all places](cheaper-reads.md#boards).

| Not built | Why |
|---|---|
| Work a board out as each epoch arrives, for keys that asked in the last | It hides the time only for a board that is polled, and spends it when nobody asks again. |
| Read small bodies on the loop | By the profile it saves about 4%, and gives the loop, which boards wait for, 4% more. |
| A fit of 100 moments, not 200 | It would save 4%, and forecasts were not scored with it. |
