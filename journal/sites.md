# Losing a site

## The problem

A shard's two holders were picked with no regard to racks. With five proxies in three sites, losing a site of two lost the reports that only those two held, 5% of an epoch.
And the sealer waited 3 s for any two silent proxies, so the epoch took 17.2 s. Copies in two sites alone left it at 14.5 s.

## One rule

"Two proxies" became "two sites" in the four places that relied on it: where a parcel is copied, who stands by for a shard's table, whom the sealer waits for, and when coverage is in doubt.
A site that is cut off can't give a receipt, so the rest may seal without it at once.

- **No falling back within a site.** While one site of three is down, the lone proxy of the third holds a copy of everything. Copying within the site would spread that load. But a proxy that only
  thinks another site is down would then give receipts that the sealer does not know to wait for, and a wrong guess about a peer must cost only time.
- **A rack with half of the voters or more is no site.** The ledger would not outlive it, and with four proxies in one rack and one in another, every copy would go to that one. Its proxies count singly.
  This also leaves a cluster with one rack as it was.

## Figures

`FaultSimulationTest`, 100 seeds. A site is killed, paused or cut off at a random step of an epoch.

| | Slowest verdict | Seeds over 14 s | Seeds with coverage under 1 |
|---|---|---|---|
| Racks ignored | 39.4 s | 67 | 67 |
| Sites | 13.2 s | 0 | 0 |

Five real proxies and six storage servers in three sites, on one busy machine, with 300,000 phones. The leader's site was killed three times and paused twice, just as an epoch closed.
All 7.5 million reports were counted in their own epochs. The slowest verdict took 12.4 to 12.8 s with a kill, and 13.2 and 13.6 s with a pause.

## A leader that is slow, not lost

A leader whose links were 100 to 200 ms slower never missed an election, and sealed each epoch 7 s after its end. So heartbeats carry each proxy's median round trip, and a leader
stands aside when its own is over 80 ms and three times the best other voter's. The comparison keeps a cluster whose sites are all far apart from changing leader. It does so once a minute at most,
since the ledger may pick a successor that is as slow.

At first the slowness had to last 3 s. In `chaos --seed 1 --once-each --faults slow-link --scenario rush`, the epoch in which it began then took 7.8 s from sending to counting, against a limit of 7 s.
With 1.5 s it took 6.8 s. Those are single runs on an overloaded machine. The hand-over itself waits up to 1.2 s more for the ledger's next round, so that first epoch is still slow.
