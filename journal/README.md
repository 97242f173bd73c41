# The journal

One entry for each design decision: the problem, the options with their figures, and the choice. The figures are those
of the time. [The manual](../README.md#docs) has today's.

## Privacy and accuracy

- [The cloak: exact weights, multiples of k, or multiples with a margin](the-cloak.md)
- [The holdback: noise that never makes a weight false](holdback.md)
- [Observers for a cloak with noise](observers.md)
- [Estimates for areas](area-estimates.md)
- [Sharpness: widening, motion tables, cell sizes and `visits`](accuracy.md)
- [Counting named places by their own outline](named-places.md)
- [The forecast](forecast.md)
- [Measuring a region against an area](area-shares.md)

## The trusted side

- [Who holds a report until its epoch is sealed](sharding-and-holders.md)
- [Keeping each phone's last report](phone-tables.md)
- [Cloaking on the sealer, or shuffled across proxies](cloaking-on-the-sealer.md)
- [How an epoch knows what it lacks](coverage.md)
- [What a proxy spends its time on](proxy-cost.md)
- [Why 100 million phones lost half an epoch](large-epochs.md)
- [Who says what time it is, and what an empty epoch means](time-and-gaps.md)
- [Time that does not follow a jump of the clocks](clock-jumps.md)
- [A Raft log whose members may forget](ledger.md)
- [Who a feed believes](stolen-proxy-key.md)
- [Moving the feed clock with a recording](replaying-recordings.md)
- [Reading real feeds](reading-real-feeds.md)
- [Reports that come late](late-reports.md)
- [Shedding an overload](shedding.md)
- [Losing a site](sites.md)

## Storage and indexes

- [Placement by space and time](placement.md)
- [Logs by the hour, then segments](storage-layout.md)
- [Repair without a mesh or a coordinator](storage-repair.md)
- [What "all is well" means, and errors that pass](storage-health.md)
- [Declaring lost data a gap](declared-gaps.md)
- [Reading two versions, and rules that change](rules-by-epoch.md)
- [Backing up servers that are running](backups.md)
- [Tying every answer to one history](one-history.md)
- [Holding every node to the same parameters](fixed-parameters.md)
- [Noticing that the feeds have stopped](silent-feeds.md)
- [A grid for a continent](banded-grid.md)
- [History as changes to subtree sums](history-segments.md)
- [The moving-object index: dual space against a TPR-tree](moving-object-index.md)

## Gateways

- [How a gateway knows which epoch is the newest](following-storage.md)
- [Recent epochs in the gateway, against fan-out](newest-epoch.md)
- [Reading a country without holding it](country-reads.md)
- [Old hours on the gateway's disk, against calls to storage](old-hours.md)
- [The tail of count latency on four cores](count-latency.md)
- [What a count costs a gateway](count-cost.md)
- [A step's numbers, whatever the window](steps-and-windows.md)
- [Place counts apart from summaries](many-places.md)
- [Reading one place's own counts](place-columns.md)
- [A gateway that has just started](cold-gateway.md)
- [Access tokens without a shared secret](camara-tokens.md)
- [When the map says "withheld"](map-withheld.md)

## Running and measuring

- [One loop for each node, and a small transport on it](one-loop-and-transport.md)
- [Bounding memory by bytes, with a share for each client](bounding-memory.md)
- [Running dozens of nodes on one machine](node-processes.md)
- [A simulator with no state, and a benchmark that can't flatter](simulator.md)
- [How peak load grows with machines](scaling.md)
- [Fault testing](fault-testing.md)
- [The first version, and what moved the number](first-version.md)
- [Measuring against other databases](peers.md)
- [Checking every answer of a benchmark](checking-every-answer.md)
