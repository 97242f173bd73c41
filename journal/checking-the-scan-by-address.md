# Checking the scan by address, the new pace and the rotation

A tester, a model that wrote none of this code, read the diffs of the scan, the pace, the JSON link trial, the coverage fixes and `cert rotate`. It then ran real clusters with new seeds.
It found no lost acknowledged report and no wrong count, but one wrong `coverage`: [cover-35](bug-cover-35-coverage-after-a-surge-and-lost-tables.md). The following standby had been taken out by then, and was not run.

| Run | Load and faults | Result |
|---|---|---|
| `record.py`, seed 77101 | 175,000 phones, exclusions and coarse fixes. Kills, a pause with a server's kill, an isolation, a thin and a slow link. | 7.0 million reports. It broke F1, C20, C7 and V7; see below. |
| 77101, on cores of its own | The same phones with no exclusions, and the isolation three times | Nothing broken; 12.2 s at worst. |
| 77102 | Five proxies in three sites. Eight faults: thin, slow, paused, muted and isolated nodes or sites, a stutter, and two kills. | Nothing broken; 14.4 s at worst. |
| 77103 | 157,000 phones and a surge that was shed to 34%. The leader was killed in it, and a follower after. | Nothing broken; 11.7 s at worst. |
| 77106 | 175,000 phones. A follower was killed just after the freeze, and the leader once all was well; then a thin link. JSON bodies of 2,000 reports. | Nothing broken; 11.7 s at worst. |
| `chaos --network`, 77104 | A long carry, and six rounds of faults | Passed, but was too short to check a complete or a short count. |
| `chaos --exclusions`, 77105 | 170,000 phones, 4 s epochs, and five rounds | It broke P3: cover-35. |
| Heaps of 256 MB | 2 million phones live, and 600,000 replayed | The first was shed to 37%, and the second lost no row. No proxy ran out of memory. |
| A rotation | 5,000 phones. One server was killed, the catalog changed, and the rest were killed at a freeze. One proxy started a minute late. | The closed answer was the same, and the old backup could be added to. |
| Another | That server started after the rest were ready. Then all were killed, and only storage and the gateway started. | The same answer once all four servers were up, so the new signatures were on disk. |

## What broke in the first run

The tester started a second cluster on the same three cores, and the harness stalled for up to 2.7 s at a time.

| Check | Cause |
|---|---|
| C7: 15.4 s | That epoch closed as the second cluster started. |
| F1, C20 | The harness's JSON client put each backlog into one body. Four were over 2 MiB, got 413, and were sent for ever. So `complete: false` was true. The client now posts at most 10,000 reports at once. |
| V7: one report | After a move of 108 m, the checker's flat earth put it 2 cm inside a thin tile. The next tile had 24,000 phones, and it was `counted`. The check has no margin for a report's own tile, and was left so. |

## A gateway after a rotation

A gateway believes only the new key. So until the proxies are ready it answers 503, for closed windows too. Its status said "only 0 of 4 storage servers answer", though all four did.
It now names the retired key and the wait (`StolenSigningKeyTest`).

## Not run

- Shedding for want of CPU, which is what the pace decides. No run aimed at it.
- A change of places under a large load.
