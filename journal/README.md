# The journal

One entry for each design decision: the problem, the options with their figures, and the choice. And one for each [bug](#bugs). The figures are those
of the time. [The manual](../README.md#docs) has today's.

## Privacy and accuracy

- [The cloak: exact weights, multiples of k, or multiples with a margin](the-cloak.md)
- [The holdback: noise that never makes a weight false](holdback.md)
- [Observers for a cloak with noise](observers.md)
- [Old and coarse positions: spreading, witnesses and ranges](coarse-positions.md)
- [Excluded ground](excluded-ground.md)
- [Opt-outs, and a list that may be half written](opt-outs.md)
- [The cluster states its kind of id](kinds-of-id.md)
- [Estimates for areas](area-estimates.md)
- [Estimator 3: calibrated tables, and a bound on wide cells](estimator-3.md)
- [Sharpness: widening, motion tables, cell sizes and `visits`](accuracy.md)
- [Counting named places by their own outline](named-places.md)
- [Facts that the proxies state, in place of the gateways' guesses](stated-facts.md)
- [The forecast](forecast.md)
- [Measuring a region against an area](area-shares.md)
- [The formulas behind the counts](count-formulas.md)
- [Clients that are generated from the OpenAPI document](generated-clients.md)
- [One meaning for each field](one-meaning-for-a-field.md)
- [People, reports and live layers](people.md)
- [Time zone rules that no Java and no release can change](time-zone-rules.md)
- [The page where counts are thin, short or dead](the-page-in-a-control-room.md)
- [CAMARA's hours, and its release 1.0.0](camara-hours.md)
- [Flows and dwell times](flows.md)
- [Answering questions about flows, and the acceptance table](flow-answers.md)
- [The privacy guarantee of flows](flows-privacy.md)
- [Trails: a phone's legs come from its own sightings](flows-trails.md)
- [A review of flows' privacy, and what they give the observer of a habit](flows-review.md)

## The trusted side

- [Who holds a report until its epoch is sealed](sharding-and-holders.md)
- [Keeping each phone's last report](phone-tables.md)
- [Phone tables that are changed in place](tables-in-place.md)
- [A phone's last sender in the tables](last-sender-in-the-tables.md)
- [Warming up](warming-up.md)
- [What a report costs its tallier](a-reports-cost.md)
- [One loop for an entry](one-loop-for-an-entry.md)
- [A hundred million phones on eight cores](a-hundred-million-phones.md)
- [Twice the phones on the same machines](twice-the-phones.md)
- [Most of the machine for rows and tables](most-of-the-machine.md)
- [Cheap new phones, and a smaller undo log](cheap-new-phones.md)
- [Taking over, and moving back](moving-tables.md)
- [Shedding only what does not fit](shedding-only-what-does-not-fit.md)
- [What a proxy spends beside its scans](the-proxys-other-costs.md)
- [A standby that follows its tallier, which lost](following-standby.md)
- [A standby that rests](resting-standby.md), and [its review](review-of-the-resting-standby.md)
- [Checking the in-place tables and the hourly sums](checking-tables-and-sums.md)
- [Checking the scan by address, the new pace and the rotation](checking-the-scan-by-address.md)
- [Copying a table that takes longer than an epoch](copying-large-tables.md)
- [Strict CSV](strict-csv.md)
- [What named sources, raced sealing and the new forecaster cost together](cost-of-stated-facts.md)
- [The checks of release 0.6.0](checks-of-0.6.0.md)
- [The clients' record, for release 0.7.0](clients-record-for-0.7.0.md)
- [The upgrade to 0.7.0, its fixture and its archive](upgrade-to-0.7.0.md)
- [Release 0.7.0, timed against 0.6.0 and the first version](timings-of-0.7.0.md)
- [The scripts of known bugs, run on 0.7.0](scripts-of-known-bugs-on-0.7.0.md)
- [What the first fixes of 0.8.0 cost](cost-of-0.8.0.md)
- [What the fixes of 0.6.0 cost](cost-of-0.6.0.md)
- [The scripts of 0.5.0's bugs, run on 0.6.0](scripts-of-known-bugs-on-0.6.0.md)
- [Cloaking on the sealer, or shuffled across proxies](cloaking-on-the-sealer.md)
- [How an epoch knew what it lacked, up to 0.4.0](coverage.md)
- [Named sources, and when one is complete](named-sources.md)
- [Charging each phone to its last sender](last-sender.md)
- [The judge's time on a country](the-judges-time.md)
- [Towns that have too few phones once their feed is back](short-towns.md)
- [When a town stops being awaited](ending-a-towns-wait.md)
- [What a feed declares, and how](declarations.md)
- [What a feed says of its rows: senders, marks and stretches](senders-and-marks.md)
- [Reading a Kafka topic](reading-kafka.md)
- [No part of an input is passed over](nothing-passed-over.md)
- [Events that name only their cell](cell-ids.md)
- [Reading the last carry again](reading-the-carry-again.md)
- [What a row costs its feed, and as JSON](what-a-feed-costs.md)
- [Checking `complete` from the clients' record](checking-complete.md)
- [The checker judges `complete` by outcomes](checking-outcomes.md)
- [A review of the last sender's rule: where it promises less, which tests are looser, and what read `true` while short](review-of-the-last-senders-rule.md)
- [A second review of the last sender's rule](second-review-of-the-last-senders-rule.md)
- [A review of awaited towns, repair by digest, and sheets of places](review-of-towns-repair-and-sheets.md)
- [A review of the last changes for 0.7.0: tests, promises and awaited towns](review-of-the-last-changes-for-0.7.0.md)
- [An independent test of named sources](checking-sources.md)
- [The last runs of named sources](running-the-sources-checks.md)
- [What a proxy spends its time on](proxy-cost.md)
- [Why 100 million phones lost half an epoch](large-epochs.md)
- [Who says what time it is, and what an empty epoch means](time-and-gaps.md)
- [Time that does not follow a jump of the clocks](clock-jumps.md)
- [One clock that leaves out stalls](running-clock.md)
- [A Raft log whose members may forget](ledger.md)
- [Who a feed believes](stolen-proxy-key.md)
- [Moving the feed clock with a recording](replaying-recordings.md)
- [Reading real feeds](reading-real-feeds.md)
- [Reports that come late](late-reports.md)
- [Shedding an overload](shedding.md)
- [Shedding a leap before it is taken in](shedding-a-leap.md)
- [Telling a stall from thin links](stalls-and-thin-links.md)
- [An hour's carry](an-hours-carry.md)
- [Going on sealing when the cores run out](overload.md)
- [A country on eight cores](country-on-eight-cores.md)
- [Race the work, and don't judge the node](racing.md)
- [Checking the race from outside](checking-the-race.md)
- [Losing a site](sites.md)
- [No failure feeds itself: the collapse, and every bound](no-failure-feeds-itself.md)
- [One publisher at a time, and shared writes](slow-disks.md)
- [Waiting for verdicts over JSON, and a gateway that is full of watches](waiting-over-http.md)

## Storage and indexes

- [Placement by space and time](placement.md)
- [Logs by the hour, then segments](storage-layout.md)
- [Checking a copied segment in less time](checking-segments-faster.md)
- [Repair without a mesh or a coordinator](storage-repair.md)
- [What "all is well" means, and errors that pass](storage-health.md)
- [Declaring lost data a gap](declared-gaps.md)
- [Reading two versions, and rules that change](rules-by-epoch.md)
- [Version 5: formats that grow by parts](version-5.md)
- [What cluster version 8 adds](version-8.md)
- [Dropping outlines from the catalog](dropping-old-outlines.md)
- [Upgrades that roll](rolling-upgrades.md)
- [Backing up servers that are running](backups.md)
- [Refilling a disk, and counting again after a region's loss](refill-and-restore.md)
- [Tying every answer to one history](one-history.md)
- [Holding every node to the same parameters](fixed-parameters.md)
- [Noticing that the feeds have stopped](silent-feeds.md)
- [A grid for a continent](banded-grid.md)
- [History as changes to subtree sums](history-segments.md)
- [The moving-object index: dual space against a TPR-tree](moving-object-index.md)

## Gateways

- [What an answer says of an epoch that is not complete](incomplete-answers.md)
- [How a gateway knows which epoch is the newest](following-storage.md)
- [Recent epochs in the gateway, against fan-out](newest-epoch.md)
- [What a gateway's counts and boards cost](the-gateways-costs.md)
- [Every interface, against 0.7.0](the-interfaces.md)
- [Reading a country without holding it](country-reads.md)
- [Old hours on the gateway's disk, against calls to storage](old-hours.md)
- [Long windows: sums by the hour, in the gateway's memory](long-windows.md)
- [The tail of count latency on four cores](count-latency.md)
- [What a count costs a gateway](count-cost.md)
- [A city with months of history: making one, and serving it](city-with-history.md)
- [Learning a drawn area in milliseconds](learning-drawn-areas.md)
- [A new area's timetable, from shared tiles](timetables-from-tiles.md)
- [A gateway that is asked more than it can do](gateway-overload.md)
- [A step's numbers, whatever the window](steps-and-windows.md)
- [A key's scope, and the audit](key-scopes.md)
- [An independent try of scopes, exclusions, opt-outs and the audit](privacy-controls-tried.md)
- [Places from real files, and their ids](place-ids.md)
- [Batches, watches and periods through the single question](batches-and-watches.md)
- [Alerts that page once](paging-once.md)
- [The board, and the rest of a control room's page](the-board.md)
- [Place counts apart from summaries](many-places.md)
- [Reading one place's own counts](place-columns.md)
- [A gateway that has just started](cold-gateway.md)
- [Access tokens without a shared secret](camara-tokens.md)
- [When the map says "withheld"](map-withheld.md)

## Running and measuring

- [One loop for each node, and a small transport on it](one-loop-and-transport.md)
- [One account of a proxy's memory](one-account-of-memory.md)
- [Bounding memory by bytes, with a share for each client](bounding-memory.md)
- [Running dozens of nodes on one machine](node-processes.md)
- [A simulator with no state, and a benchmark that can't flatter](simulator.md)
- [How peak load grows with machines](scaling.md)
- [Where the time goes, on 15 proxies](where-the-time-goes.md)
- [Fault testing](fault-testing.md)
- [Running the tests side by side](tests-side-by-side.md)
- [Package cycles, and the gates of old versions](package-cycles-and-old-gates.md)
- [Starting a command in 0.4 s](starting-commands.md)
- [How `chaos` checks the promises](how-chaos-checks.md)
- [Checking the limits, strict CSV and the changed fault tests](checking-the-limits.md)
- [A review of the ledger's changes, changed tests, new limits and stored facts](review-of-ledger-tests-and-limits.md)
- [A review of new limits, changed tests, the board and keys' scopes](review-of-limits-and-scopes.md)
- [A review of changed tests, two promises and quick forecasts](review-of-tests-and-quick-forecasts.md)
- [A review of the tests of the new pace, forecasts and crowds](review-of-pace-and-forecast-tests.md)
- [A review of the checker's rules](review-of-the-checkers-rules.md)
- [Restoring the checker's rules](restoring-the-checkers-rules.md)
- [An audit of 0.5.0's tests, limits and coverage](audit-of-0.5.0.md)
- [Promises that were weakened, and which are back](weakened-promises.md)
- [The first version, and what moved the number](first-version.md)
- [Measuring against other databases](peers.md)
- [Cheaper counts, boards and watches](cheaper-reads.md)
- [100,000 named places](100000-places.md)
- [The city's cores: counts, repair and idle servers](the-citys-cores.md)
- [A period's heat map, summed by tile](heat-maps-by-tile.md)
- [The runs behind the comparison](earlier-comparisons.md)
- [Earlier benchmarks](earlier-benchmarks.md)
- [How `bench` measures](how-bench-measures.md)
- [The same tally in Flink, behind Kafka](flink.md)
- [Checking every answer of a benchmark](checking-every-answer.md)
- [The tests that changed for 0.6.0](review-of-tests-changed-for-0.6.0.md)
- [The limits that were proposed for 0.6.0](review-of-limits-for-0.6.0.md)
- [A review of stalls, ranges and forecasts](review-of-stalls-ranges-and-forecasts.md)
- [A review of ids, inputs and the partner's fields](review-of-ids-and-inputs.md)
- [A review of the checks beside the speed work](review-of-checks-beside-the-speed-work.md)
- [Real input, from end to end](real-input-from-end-to-end.md)
- [Alerts and reports, from the manual alone](alerts-and-reports-from-the-manual.md)
- [A short manual: what moved where](a-short-manual.md)

## Bugs

Each file says who found the bug, how it showed, its cause, the fix, the test and the cost. The README lists [those that are open](../README.md#known-issues).

### The core

- [core-1: One proxy on a thin link stops all counting](bug-core-1-a-thin-link-stops-counting.md)
- [core-2: A follower 100 to 190 ms away makes every count late](bug-core-2-a-distant-follower-makes-counts-late.md)
- [core-3: an hour with large manifests ended every storage server](bug-core-3-large-hour-ends-storage.md)
- [core-4: full phone tables refused every report, for good](bug-core-4-full-tables-refuse-every-report.md)
- [core-5: A proxy that is cut off from its peers never answers JSON](bug-core-5-a-cut-off-proxy-never-answers-json.md)
- [core-6: A slow leader, or a rolling restart, makes counts late](bug-core-6-a-slow-leader-makes-counts-late.md)
- [core-7: a damaged length in a segment ended its server](bug-core-7-damaged-length-ends-a-server.md)
- [core-8: a server whose history filled its disk never expired any of it](bug-core-8-full-disk-never-expires.md)
- [core-9: the places' visitors were in no memory budget](bug-core-9-visitors-in-no-budget.md)
- [core-10: Many verdicts, and a paused replay's, are `unknown`](bug-core-10-large-and-old-verdicts-are-unknown.md)
- [core-11: a passing read error deleted the ledger's open segment](bug-core-11-read-error-deletes-the-ledgers-log.md)
- [core-12: Slow name look-ups block disk writes and sealing](bug-core-12-slow-name-look-ups.md)
- [core-13: A feed or a phone whose clock is ahead of the cluster's](bug-core-13-clocks-ahead-of-the-cluster.md)
- [core-14: A gateway on slow links answers an acknowledged epoch with a prediction](bug-core-14-a-slow-gateway-predicts-an-acknowledged-epoch.md)
- [core-15: a shed share could be lost with its proxy](bug-core-15-a-shed-share-lost-with-its-proxy.md)
- [core-16: Four failures that were not shown again](bug-core-16-four-failures-not-shown-again.md)
- [core-17: A slow disk on the leader stops counting](bug-core-17-a-slow-disk-on-the-leader.md)
- [core-18: a rolling restart lost rulings within their minute](bug-core-18-rolling-restart-loses-rulings.md)
- [core-19: a feed that sent every 20 s made every other epoch a gap](bug-core-19-batches-leave-gaps.md)
- [core-20: an epoch that committed late had lost its reports and tables](bug-core-20-late-commit-loses-its-tables.md)
- [core-21: an epoch was decided while one proxy alone could make its tables](bug-core-21-decided-with-one-holder.md)
- [core-22: JSON that is sent to a cut-off site hangs, and is lost](bug-core-22-json-to-a-cut-off-site.md)
- [core-23: a gateway whose disk hung never answered about old hours](bug-core-23-gateways-hung-disk.md)
- [core-24: a bad sector in an open block log was refetched without end](bug-core-24-bad-sector-refetched-without-end.md)
- [core-25: a leader that was cut off from two followers dropped their reports](bug-core-25-leader-cut-from-two-holders.md)
- [core-26: an hour's summaries could pass the limit of a call](bug-core-26-an-hours-summaries-pass-the-call-limit.md)
- [core-27: a restarted proxy could give a JSON request the number of an earlier one](bug-core-27-json-requests-share-a-number.md)
- [core-28: a leader whose site was slow handed the lead to its site-mate](bug-core-28-the-lead-goes-to-a-slow-site-mate.md)
- [core-29: "All is well" with a slow disk on a follower or a storage server](bug-core-29-a-slow-disk-is-called-well.md)
- [core-30: "All is well" while a storage server was cut off from every proxy, or every gateway](bug-core-30-a-cut-off-server-is-called-well.md)
- [core-31: an old failure to publish stayed in `status`](bug-core-31-an-old-failure-to-publish-stayed-in-status.md)
- [core-32: "All is well" while a storage server's links were too slow to use](bug-core-32-a-server-on-slow-links-is-called-well.md)
- [core-33: an epoch counted 98.9% of the phones, within the budget](bug-core-33-an-epoch-counted-under-99-percent.md)
- [core-34: the scan called a right count wrong, where a vector grazed a circle](bug-core-34-a-grazing-vector-failed-the-scan.md)
- [core-35: listeners' disks could make the leader's look slow](bug-core-35-listeners-counted-as-voters.md)
- [core-36: an epoch without reports did not wait for the last holder of a table](bug-core-36-a-carried-epoch-did-not-wait.md)
- [core-37: a second attempt made a gap of an epoch between two batches](bug-core-37-a-second-attempt-made-a-gap.md)
- [core-38: an old report that came as its epoch closed was lost to one proxy's fault](bug-core-38-no-time-for-a-detour.md)
- [core-39: a leader that lost one link, sealed and died took acknowledged phones with it](bug-core-39-a-leader-with-one-bad-link.md)
- [core-40: after `carry` was raised, a phone's older report beat its newer one](bug-core-40-a-raised-carry-revives-older-reports.md)
- [core-41: "All is well" while a follower could not have taken over](bug-core-41-followers-were-not-asked.md)
- [core-42: after an overload, a phone's older report beat its newer one](bug-core-42-a-shed-phones-older-report-wins.md)
- [core-43: A leap of one proxy's elapsed time closed the future](bug-core-43-one-proxys-elapsed-time-leaps.md)
- [core-44: a replay judged its last rows by the carry that it began with](bug-core-44-a-replay-read-the-carry-once.md)
- [core-45: one follower that is short of CPU makes counts late, and the cluster shed](bug-core-45-a-follower-with-slow-tallies.md)
- [core-46: a JSON request to a proxy on a thin link can miss its epoch](bug-core-46-json-through-a-thin-proxy.md)
- [core-47: a starved leader keeps the lead, and counts are late](bug-core-47-a-starved-leader-commits-late.md)
- [core-48: a cluster that starts under a large overload is late for minutes](bug-core-48-a-cold-start-under-a-large-overload.md)
- [core-49: near their limit, proxies shed after a start and after a kill](bug-core-49-shedding-after-a-kill.md)
- [core-50: a backlog makes a later epoch shed with room to spare](bug-core-50-a-backlog-is-shed-again.md)
- [core-51: an epoch was acknowledged with one holder, though no proxy had failed](bug-core-51-acknowledged-with-one-holder.md)
- [core-52: two short totals were never explained](bug-core-52-two-short-totals.md)
- [core-53: a new gateway is ready before it has read the past](bug-core-53-a-new-gateway-is-ready-too-soon.md)
- [core-54: a small leap of the leader's clock closes an epoch early](bug-core-54-a-small-leap-closes-an-epoch-early.md)
- [core-55: an acknowledged epoch was answered with an old prediction](bug-core-55-an-acknowledged-epoch-is-predicted.md)
- [core-56: a cut log file on the leader keeps a replaced proxy out](bug-core-56-a-cut-log-on-the-leader.md)
- [core-57: the start gate assumes that no candidate is paused for long](bug-core-57-a-paused-candidate-passes-the-gate.md)
- [core-58: a short pause of one proxy stopped all sealing](bug-core-58-a-short-pause-stops-sealing.md)
- [core-59: an older report counts once the newer one is forgotten](bug-core-59-an-older-report-after-lost-tables.md)
- [core-60: late rows all over a country stop the cluster](bug-core-60-late-rows-stop-the-cluster.md)
- [core-61: an epoch waits for a starved standby's tables](bug-core-61-an-epoch-waits-for-a-starved-standby.md)
- [refused-slow-1: Late copies are sent on and on](bug-refused-slow-1-copies-hedged-without-end.md)
- [refused-slow-2: A node with no file descriptors left ends when it calls another](bug-refused-slow-2-a-call-with-no-descriptors-ends-a-node.md)
- [core-62: one stalled proxy refused a third of all reports as `future`](bug-core-62-a-stalled-proxy-says-future.md)
- [core-63: a long carry ended after 128 epochs with no reports](bug-core-63-a-carry-ends-after-128-epochs.md)
- [core-64: many parts stopped the counting, at an eighth of the stated limit](bug-core-64-many-parts-stop-the-counting.md)
- [core-65: with a slow leader, slightly fast clocks wait over 15 s](bug-core-65-a-fast-clock-and-a-slow-leader.md)
- [core-66: one ordinary key's boards ended a gateway](bug-core-66-boards-end-a-gateway.md)
- [core-67: revoked keys filled the catalog for good](bug-core-67-the-catalog-fills-for-good.md)
- [core-68: with the leader cut off from storage, a new place made every gateway unready](bug-core-68-only-the-leader-supplied-sheets.md)
- [core-69: one flipped bit in a backup's sheet left a cluster that could not count](bug-core-69-a-lost-sheet-stops-counting.md)
- [core-70: large questions got other keys' small counts refused](bug-core-70-large-sums-starve-small-counts.md)
- [core-71: repair copied a segment that two servers held alike, unchecked](bug-core-71-repair-copies-unchecked.md)
- [core-72: a flood that is faster than a gateway can refuse makes every key wait](bug-core-72-a-flood-outruns-refusals.md)
- [core-74: a lost site ended a surviving proxy](bug-core-74-a-lost-site-ends-a-surviving-proxy.md)
- [core-75: ids that kept changing ended every proxy](bug-core-75-changing-ids-end-every-proxy.md)
- [core-76: after a site's loss, phones at rest were shed with room to spare](bug-core-76-phones-at-rest-are-shed-with-room-to-spare.md)
- [core-77: on starved cores, one client's flood gets another feed's JSON refused](bug-core-77-a-flood-gets-another-feeds-json-refused.md)
- [core-78: a day's flow tallies could fill the heap](bug-core-78-a-days-flow-tallies-fill-the-heap.md)
- [core-79: a long grace ended every proxy](bug-core-79-a-long-grace-ends-every-proxy.md)
- [core-80: a restart that `ok-to-stop` allowed dropped carried phones](bug-core-80-a-restart-drops-carried-phones.md)
- [core-81: after a thin link, the next epoch waited for tables that were copied one at a time](bug-core-81-tables-were-copied-one-at-a-time.md)
- [core-82: under a long grace, one mild overload shed for good](bug-core-82-a-long-grace-shed-for-good.md)
- [core-84: a site's return, or a restart, sheds a load that fits](bug-core-84-a-return-or-restart-sheds.md)
- [core-85: a stand-in could seal while one proxy alone had a table](bug-core-85-sealing-with-one-holder.md)
- [core-86: a cold or busy gateway refuses counts](bug-core-86-a-cold-gateway-refuses-counts.md)
- [core-87: late epochs at the largest loads](bug-core-87-late-epochs-at-the-largest-loads.md)
- [core-88: in a backlog, the sealer gave up tables that were about to be rebuilt](bug-core-88-the-last-call-gave-up-a-table-at-hand.md)
- [core-89: a board waits past its limit, and is then refused](bug-core-89-a-board-waits-past-its-limit.md)
- [core-91: a watch of 99,900 listed places is refused](bug-core-91-a-watch-of-a-long-list-is-refused.md)
- [core-92: a spell in which all links are thin sheds six epochs, and makes none timely](bug-core-92-a-thin-spell-sheds-six-epochs.md)
- [core-93: a proxy whose certificate has expired keeps its vote](bug-core-93-an-expired-proxy-keeps-its-vote.md)
- [core-94: a scrub can take a new term for damage](bug-core-94-a-scrub-takes-a-new-term-for-damage.md)
- [core-95: ids that keep changing can be shed to half of what fits](bug-core-95-changing-ids-shed-more-than-they-must.md)

### Feeds

- [feed-1: One fast phone made a replay refuse millions of good rows](bug-feed-1-eviction-refuses-crowd.md)
- [feed-2: One phone, or a file with wrong dates, moved the feed clock for good](bug-feed-2-few-phones-move-time.md)
- [feed-3: Rows vanished with no verdict, and exit 0](bug-feed-3-rows-vanish.md)
- [feed-4: A phone's older report beat its newer one](bug-feed-4-fractions-cut.md)
- [feed-5: A report that says "no fix" replaced a good position](bug-feed-5-no-fix-is-a-position.md)
- [feed-6: Input that was cut short closed its epochs for good](bug-feed-6-cut-input-closes-epochs.md)
- [feed-7: One phone counted as two, so 9 phones were released as 20](bug-feed-7-one-phone-two-names.md)
- [feed-8: Units, hemispheres and a second header were misread in silence](bug-feed-8-units-misread.md)
- [feed-9: Rows from outside were dropped, or judged by the wrong area](bug-feed-9-outside-rows.md)
- [feed-10: `close()` hung on one future report, or on a listener that threw an `Error`](bug-feed-10-library-hangs.md)
- [feed-11: Two pauses in turn let the feed clock pass a connected feed](bug-feed-11-pauses-pass-a-feed.md)
- [feed-12: With long epochs, a JSON request is closed before its verdicts](bug-feed-12-json-closed-before-its-verdicts.md)
- [feed-13: Phones 400 km away were counted in the service area if their fixes were poor](bug-feed-13-far-poor-fixes.md)
- [feed-14: One early row made a replay drop an epoch's `outside` rows unsent](bug-feed-14-early-row-evicts-outside.md)
- [feed-15: With no limit on the error, `sendWithoutPosition` erased the phone](bug-feed-15-no-position-at-zero.md)
- [feed-16: Four small ways in which a feed was refused wrongly](bug-feed-16-small-refusals.md)
- [feed-17: One fast report made `close()` close the next recording's first epoch](bug-feed-17-close-takes-next-epoch.md)
- [feed-18: `outside` and `inaccurate` reports get `late` or `unavailable` after a fault](bug-feed-18-outside-gets-late.md)
- [feed-19: a late report that was shed named an epoch that had not shed it](bug-feed-19-shed-report-names-the-wrong-epoch.md)
- [feed-20: A small town lost each file's last epoch, with exit 0](bug-feed-20-small-town-loses-last-epoch.md)
- [feed-21: A file that ended in a quieter stretch lost it](bug-feed-21-quiet-ending-refused.md)
- [feed-22: A file whose every row was `inaccurate` passed for a success](bug-feed-22-all-rows-inaccurate-exit-0.md)
- [feed-23: A good recording was refused as `sparse`, with exit 0](bug-feed-23-crowd-refused-as-sparse.md)
- [feed-24: Rows with a quoted note of several lines were `invalid`](bug-feed-24-quoted-note-refused.md)
- [feed-25: a report that missed its epoch and was then shed was `late` or `unavailable`](bug-feed-25-a-shed-second-try-was-late.md)
- [feed-26: whether a thin last epoch is a loss depends on the rows' order](bug-feed-26-a-thin-ending-depends-on-the-order.md)
- [feed-27: a part of the input that could not be read gave exit 0](bug-feed-27-an-unreadable-part-exits-0.md)
- [feed-28: a unit inside a chosen column's name was ignored](bug-feed-28-a-unit-inside-a-name.md)
- [feed-29: an unset coordinate in proto3 gives a short count that reads complete](bug-feed-29-an-unset-coordinate-in-proto3.md)
- [feed-30: a partition that an open transaction blocks looks healthy](bug-feed-30-an-open-transaction-looks-healthy.md)
- [feed-31: tombstones make a whole source incomplete](bug-feed-31-tombstones-make-a-source-incomplete.md)
- [feed-32: a feed that heard the time late called punctual reports `future`](bug-feed-32-punctual-reports-called-future.md)
- [feed-33: A few slow clocks made `feed` refuse a whole recording](bug-feed-33-slow-clocks-refuse-a-recording.md)
- [feed-34: One damaged batch stopped every partition](bug-feed-34-a-damaged-batch-stops-every-partition.md)
- [feed-35: `Feed.offer` deadlocked on a late report](bug-feed-35-offer-deadlocks.md)
- [feed-36: A record was read with a schema that it did not name](bug-feed-36-a-record-read-with-the-wrong-schema.md)
- [feed-37: One record that was stamped ahead kept a backlog from being skipped](bug-feed-37-one-stamp-hides-a-backlog.md)
- [feed-38: One extra JSON field made every record invalid](bug-feed-38-an-extra-field-refuses-every-record.md)
- [feed-39: Ordinary Avro and Protocol Buffers was refused](bug-feed-39-ordinary-schemas-refused.md)
- [feed-40: A radius or a stay with a unit was passed over](bug-feed-40-a-setting-with-a-unit-is-passed-over.md)
- [feed-41: GTFS stops vanished, with exit 0](bug-feed-41-gtfs-stops-vanish.md)
- [feed-42: Platforms over 80 m from their station were in no place](bug-feed-42-platforms-outside-their-station.md)
- [feed-43: Files from Windows and spreadsheets were refused](bug-feed-43-files-from-windows-refused.md)
- [feed-44: a topic that is deleted and made again is no longer read](bug-feed-44-a-recreated-topic-is-not-read.md)
- [feed-45: a Kafka member floods full proxies, where it should pause](bug-feed-45-a-member-floods-full-proxies.md)
- [feed-46: a Kafka member could not log in by OAUTHBEARER](bug-feed-46-oauthbearer-could-not-start.md)
- [feed-47: `/healthz` says 200 while a member can't join its group](bug-feed-47-healthy-without-a-group.md)
- [feed-48: A batch with a false offset hid the sound ones after it](bug-feed-48-a-false-offset-hides-later-batches.md)
- [feed-49: An outage of the token endpoint stopped a feed for good](bug-feed-49-a-token-outage-stops-a-feed.md)
- [feed-50: A row of places was taken for a header, and a repeated column won in silence](bug-feed-50-a-row-is-taken-for-a-header.md)
- [feed-52: valid Avro with a long array of `fixed` was invalid](bug-feed-52-an-array-of-fixed-is-invalid.md)
- [feed-53: a spell of wrong clocks read complete](bug-feed-53-a-spell-of-wrong-clocks-reads-complete.md)
- [feed-54: a large joined file lost a town, and read complete](bug-feed-54-a-joined-file-loses-a-town.md)
- [feed-55: a sound file that was out of order had false holes](bug-feed-55-false-holes-in-a-shuffled-file.md)
- [feed-56: a feed that can't fetch a longer opt-out list loses other phones](bug-feed-56-a-feed-that-cannot-fetch-the-list.md)
- [feed-57: a feed that had stalled took an old time](bug-feed-57-a-stalled-feed-takes-an-old-time.md)
- [feed-58: one opt-out blocked other phones' reports for a whole carry](bug-feed-58-an-opt-out-blocks-other-phones.md)
- [feed-59: a false offset that hides exactly one record loses it silently](bug-feed-59-an-offset-that-is-off-by-one.md)
- [feed-60: one proxy's overlong opt-out list stops every feed](bug-feed-60-a-list-that-outgrows-the-feeds.md)
- [feed-61: an event was placed at another network's cell](bug-feed-61-the-wrong-cell.md)
- [feed-62: a plan was keyed by the wrong column](bug-feed-62-the-wrong-key-column.md)
- [feed-63: a beam width of 0 pointed north, and two radios were one cell](bug-feed-63-beam-width-0-and-radios.md)
- [feed-64: roamers made counts incomplete](bug-feed-64-roamers.md)
- [feed-65: Apicurio's Protocol Buffers were all refused](bug-feed-65-apicurios-protocol-buffers.md)
- [feed-66: a file that was wholly outside exited with 0](bug-feed-66-all-outside-exits-with-0.md)
- [feed-67: in proto3, an operator's code of 00 was lost](bug-feed-67-operator-code-00.md)
- [feed-68: another file's message is read by a lone schema](bug-feed-68-another-files-message.md)
- [feed-69: stricter cell plans refuse some good files](bug-feed-69-stricter-plans-refuse-good-files.md)

### The operator's tools

- [ops-1: `backup` deleted a good hour, and never copied it again](bug-ops-1-backup-deletes-a-good-hour.md)
- [ops-2: `node remove` of proxies stopped the ledger for good](bug-ops-2-removing-proxies-stops-the-ledger.md)
- [ops-3: a server returned before `reopen`, and the cluster never counted again](bug-ops-3-server-returns-before-reopen.md)
- [ops-4: after restoring a backup that is older than a gap, no emptied server refilled](bug-ops-4-gap-newer-than-the-backup.md)
- [ops-5: `restore --partial` restored none of the sound hours](bug-ops-5-partial-restore-drops-sound-hours.md)
- [ops-6: "All is well" when the next fault would stop the cluster](bug-ops-6-well-when-the-next-fault-stops-it.md)
- [ops-7: `set bbox` and the upgrade change closed answers](bug-ops-7-wider-area-changes-closed-answers.md)
- [ops-8: a shorter retention deleted nothing for two weeks](bug-ops-8-shorter-retention-deletes-nothing.md)
- [ops-9: a gateway never took another epoch, and a backup's files jammed a server](bug-ops-9-stuck-gateway-and-jammed-server.md)
- [ops-10: four `node add storage` stopped publishing, and could not be undone](bug-ops-10-added-servers-stop-the-cluster.md)
- [ops-11: after a timely renewal, one dead leader stopped the cluster](bug-ops-11-renewal-leaves-old-connections.md)
- [ops-12: after the upgrade, 0.3.0 could not read its own folders](bug-ops-12-no-way-back-from-an-upgrade.md)
- [ops-13: after a lost ledger, sealing waited for an operator](bug-ops-13-waiting-after-a-lost-ledger.md)
- [ops-14: small faults of the commands](bug-ops-14-small-faults-of-the-commands.md)
- [ops-15: lost epochs were answered as predictions, while all was well](bug-ops-15-lost-epochs-read-as-predictions.md)
- [ops-16: one bad sector made a backup useless](bug-ops-16-bad-sector-in-a-backup.md)
- [ops-17: a node whose disk had failed could not be removed, even with `--force`](bug-ops-17-failed-disk-blocks-removal.md)
- [ops-18: under the feed clock, a recovery made a gap of the next epoch that was fed](bug-ops-18-recovery-costs-the-next-epoch.md)
- [ops-19: `status` was ready while feeds were refused](bug-ops-19-ready-while-feeds-are-refused.md)
- [ops-20: after a restore, one old disk undid `set k`](bug-ops-20-an-old-disk-undoes-changes.md)
- [ops-21: "All is well" with half of storage in one site](bug-ops-21-half-of-storage-in-one-site.md)
- [ops-22: a storage server with a full disk let a revoked certificate in](bug-ops-22-full-storage-serves-the-revoked.md)
- [ops-23: the documented upgrade counted phones twice](bug-ops-23-upgrade-counts-phones-twice.md)
- [ops-24: with one of four servers dead, the other three never got ready after a restart](bug-ops-24-restart-with-a-server-down.md)
- [ops-25: an interrupted `node add` left a node that could never start](bug-ops-25-interrupted-node-add.md)
- [ops-26: an old disk's changes were taken backdated](bug-ops-26-an-old-disk-backdates-changes.md)
- [ops-27: an old disk's revocations were thrown away](bug-ops-27-a-forked-disks-revocations-are-lost.md)
- [ops-28: a proxy's settings brought back changes that a restore gave up](bug-ops-28-a-proxys-settings-backdate-changes.md)
- [ops-29: after a restore, a place had another's counts](bug-ops-29-one-place-with-anothers-counts.md)
- [ops-30: with an empty ledger, a change applied from the start](bug-ops-30-changes-from-the-start.md)
- [ops-31: a paused proxy appended a change after its time](bug-ops-31-a-paused-proxy-backdates-a-change.md)
- [ops-32: a gateway that ran through a restore kept a key that nobody could revoke](bug-ops-32-a-gateway-keeps-an-abandoned-catalog.md)
- [ops-33: `set retention` failed while storage was full](bug-ops-33-set-fails-while-storage-is-full.md)
- [ops-34: an operator's folder kept changes that a restore gave up](bug-ops-34-a-folder-keeps-abandoned-changes.md)
- [ops-35: release 0.3.0 dropped the parts of a change that it does not know](bug-ops-35-mixed-releases-drop-changes.md)
- [ops-36: a removed node can keep running, and a mended audit disk stays a problem](bug-ops-36-two-small-leftovers.md)
- [ops-37: a proxy that crashed during an upgrade stopped the others](bug-ops-37-an-upgrades-first-proxy-stops-the-others.md)
- [ops-38: a backup kept an abandoned catalog](bug-ops-38-a-backup-keeps-an-abandoned-catalog.md)
- [ops-39: a place on wider ground stopped revocations after a restore](bug-ops-39-a-restored-place-stops-revocations.md)
- [ops-40: a source that had entered the catalog stopped a restore](bug-ops-40-a-source-that-entered-stops-a-restore.md)
- [ops-41: another cluster's newest manifest log stops a storage server](bug-ops-41-a-foreign-newest-log-stops-a-server.md)
- [ops-42: a recovery set the only surviving log aside](bug-ops-42-recovery-drops-the-newest-log.md)
- [ops-43: `node drain` and `node remove` overlooked a dead node](bug-ops-43-node-commands-beside-a-dead-node.md)
- [ops-44: an interrupted `node add` or `node remove` could not be run again](bug-ops-44-node-commands-cut-short.md)
- [ops-45: giving a cluster a country voided its backups](bug-ops-45-a-country-voids-backups.md)
- [ops-46: `status --check` passes while the next fault is not safe](bug-ops-46-healthy-beside-an-unseen-fault.md)
- [ops-47: upgrades changed closed answers about places](bug-ops-47-upgrades-changed-places-answers.md)
- [ops-48: after a rotation, closed windows get 503](bug-ops-48-no-answers-after-a-rotation.md)
- [ops-49: a rotation voided backups](bug-ops-49-a-rotation-voids-backups.md)
- [ops-50: nothing warns that a feed's certificate is about to expire](bug-ops-50-no-warning-of-a-feeds-certificate.md)
- [ops-51: a leader whose certificate had expired went on leading](bug-ops-51-an-expired-leader-goes-on-leading.md)
- [ops-52: a lost oldest hour passed for the time before history](bug-ops-52-a-lost-oldest-hour-shortened-history.md)
- [ops-53: a renewed certificate with the wrong key stopped HTTPS](bug-ops-53-a-certificate-with-the-wrong-key.md)
- [ops-54: `key create` makes a key and never prints it](bug-ops-54-key-create-loses-the-secret.md)
- [ops-55: `cert rotate` takes nodes with expired certificates for stopped ones](bug-ops-55-rotate-beside-expired-nodes.md)
- [ops-56: an open connection outlasts its certificate](bug-ops-56-a-connection-outlasts-its-certificate.md)
- [ops-57: a full catalog refused revocations](bug-ops-57-a-full-catalog-refuses-revocations.md)
- [ops-58: full storage hid a key's revocation from gateways](bug-ops-58-full-storage-hides-a-revoked-key.md)
- [ops-59: an operator could not be added again after a rotation](bug-ops-59-an-operator-after-a-rotation.md)
- [ops-60: a feed can't connect after a restore](bug-ops-60-a-feed-cannot-connect-after-a-restore.md)
- [ops-61: revoking the first operator locked the cluster's folder out](bug-ops-61-a-revoked-first-operator.md)
- [ops-62: `status --check` did not read the sheets of places back](bug-ops-62-a-check-reads-no-sheets.md)
- [ops-63: one source's 1,024 feeds locked out every other feed](bug-ops-63-many-feeds-lock-out-the-next.md)
- [ops-64: a replay that outgrew the proxies stood still, and nothing said why](bug-ops-64-a-replay-stands-still.md)
- [ops-65: `status --check` failed on a healthy cluster under load](bug-ops-65-healthy-links-were-called-slow.md)
- [ops-66: an outline was dropped in silence](bug-ops-66-an-outline-is-dropped.md)
- [ops-67: real files of zones were refused, or got their rows' numbers for ids](bug-ops-67-files-of-zones.md)
- [ops-68: after a killed replay, `node remove` waits in silence](bug-ops-68-node-remove-waits-in-silence.md)
- [ops-69: an interrupted `cert add` can't be rerun](bug-ops-69-cert-add-cannot-be-rerun.md)
- [ops-70: `gap end-restore` stops at the first dead server](bug-ops-70-end-restore-stops-at-a-dead-server.md)
- [ops-71: in a half-hour zone, flows can miss the next midnight](bug-ops-71-flows-miss-a-midnight.md)
- [ops-72: a restarted proxy times the decisions that it only replays](bug-ops-72-replayed-decisions-are-timed.md)
- [ops-73: `bench` outgrows its heap, the demo loses a port, and a heat map is slow](bug-ops-73-faults-of-the-benchmark-and-demo.md)
- [ops-74: equally thin links pass `status --check`](bug-ops-74-equally-thin-links-pass-the-check.md)
- [ops-75: `simulate --city port-ansel` failed](bug-ops-75-port-ansel-could-not-be-simulated.md)
- [ops-76: `source retire` drops a live source's settings](bug-ops-76-retire-drops-a-live-sources-settings.md)

### Coverage

- [cover-1: coverage was 1 in the epoch in which a failed source returned](bug-cover-1-a-returning-source-reads-whole.md)
- [cover-2: a feed that ran behind, or died of an error, showed an empty town at coverage 1](bug-cover-2-a-lagging-feed-reads-empty.md)
- [cover-3: after proxies restarted, coverage was a guess](bug-cover-3-coverage-guessed-after-restarts.md)
- [cover-4: one town's loss was spread over its district](bug-cover-4-a-loss-spread-over-its-district.md)
- [cover-5: coverage was 0.5 to 0.9 with nobody missing](bug-cover-5-coverage-low-with-nobody-missing.md)
- [cover-6: a wide heat map got 400 while any phone was missing](bug-cover-6-wide-heat-map-refused.md)
- [cover-7: raising `carry` made a dead feed's town read empty at coverage 1](bug-cover-7-raising-the-carry-forgets-the-missing.md)
- [cover-8: a phone whose last report was `inaccurate` was never missed](bug-cover-8-poor-fixes-never-missed.md)
- [cover-80: a small loss was put on empty ground](bug-cover-80-a-small-loss-went-to-empty-ground.md)
- [cover-9: a live feed whose rows were all `future` or `invalid` read as an empty town at coverage 1](bug-cover-9-a-feed-of-refused-rows-reads-empty.md)
- [cover-10: an overload made the proxies forget a dead feed's phones](bug-cover-10-an-overload-forgets-the-missing.md)
- [cover-11: coverage climbed to 1 while a tenth of the shards stayed cut off](bug-cover-11-cut-off-shards-fade-from-coverage.md)
- [cover-12: five regressions, and a near one, of the new coverage](bug-cover-12-regressions-of-the-new-coverage.md)
- [cover-13: phones that report once a minute kept coverage unknown for an hour](bug-cover-13-minute-phones-keep-coverage-unknown.md)
- [cover-14: a feed that started again with a lag read as an empty town at coverage 1](bug-cover-14-restarted-feed-that-lags.md)
- [cover-15: late reports lower coverage with nobody missing](bug-cover-15-late-reports-lower-coverage.md)
- [cover-16: a silence of some seconds left a count short at coverage 1](bug-cover-16-a-short-silence-reads-whole.md)
- [cover-17: running another town's feed again made a dead feed's town read 0 at coverage 1](bug-cover-17-another-feeds-run-hides-a-dead-town.md)
- [cover-18: a feed's next run refused every report, and its town read 0 at coverage 1](bug-cover-18-a-next-run-that-refuses-everything.md)
- [cover-19: a late copy took a silent feed's phones, and closed](bug-cover-19-a-late-copy-takes-a-silent-feeds-phones.md)
- [cover-20: feeds that send in batches kept coverage unknown after a restart](bug-cover-20-batches-keep-coverage-unknown.md)
- [cover-21: a feed that died in a second outage read 0 at coverage 1](bug-cover-21-a-second-outage-forgets-a-new-feed.md)
- [cover-22: a feed's next run that was minutes behind read as a copy](bug-cover-22-a-rewound-run-reads-as-a-copy.md)
- [cover-23: as a feed's second silence ended, a short count read whole](bug-cover-23-a-second-silence-ends-as-whole.md)
- [cover-24: in an outage, a tile of about 100 phones shows through less noise than it should](bug-cover-24-a-tile-moves-in-and-out-of-its-square.md)
- [cover-25: An overload that ebbed slowly made the proxies forget a dead feed's phones](bug-cover-25-an-overload-that-ebbs-slowly.md)
- [cover-26: a small town whose phones seldom report reads complete](bug-cover-26-a-small-town-of-seldom-phones.md)
- [cover-27: a few phones that are seldom sent make every area incomplete](bug-cover-27-a-tiny-seldom-source.md)
- [cover-28: `coverage` is wrong by area as a town's surge ends](bug-cover-28-coverage-around-a-towns-surge.md)
- [cover-29: `coverage` is off where a loss differs inside one tile](bug-cover-29-a-loss-that-slopes-inside-a-tile.md)
- [cover-30: `coverage` is far too low after a surge on a source that is not complete](bug-cover-30-coverage-after-a-surge-on-a-faulty-source.md)
- [cover-31: in a deep overload, a sound source reads `refused` and loses its `coverage`](bug-cover-31-refused-while-shedding.md)
- [cover-32: no `coverage` for a feed that fails within a long carry of an overload](bug-cover-32-a-feed-fails-soon-after-an-overload.md)
- [cover-33: a brief hole can lose phones that report together](bug-cover-33-phones-that-report-together-in-a-hole.md)
- [cover-34: `coverage` was too high as shedding eased, if reports came late](bug-cover-34-late-reports-as-shedding-eases.md)
- [cover-35: `coverage` is far off after a surge and the loss of two proxies](bug-cover-35-coverage-after-a-surge-and-lost-tables.md)
- [cover-36: a few late rows can hide many idle phones](bug-cover-36-late-rows-of-idle-phones.md)
- [cover-37: a dead feed is taken for a replaced one](bug-cover-37-a-dead-feed-is-taken-for-replaced.md)
- [cover-38: a partition that stalls before its first row is not missed](bug-cover-38-a-partition-stalls-before-its-first-row.md)
- [cover-39: an added part is forgotten when it dies](bug-cover-39-an-added-part-is-forgotten.md)
- [cover-40: two Kafka clusters share a topic's name](bug-cover-40-two-kafkas-share-a-topics-name.md)
- [cover-41: refused JSON is charged to its certificate](bug-cover-41-refused-json-is-charged-to-its-certificate.md)
- [cover-42: short epochs become the baseline](bug-cover-42-short-epochs-become-the-baseline.md)
- [cover-43: some losses that can be seen read complete](bug-cover-43-small-losses-read-complete.md)
- [cover-44: swapped coordinates keep a coverage of 0.9999](bug-cover-44-swapped-coordinates-keep-coverage.md)
- [cover-45: healthy Kafka feeds read incomplete](bug-cover-45-healthy-kafka-feeds-read-incomplete.md)
- [cover-46: a new source is incomplete for a whole carry](bug-cover-46-a-new-source-settles-for-an-hour.md)
- [cover-47: newly served ground reads complete](bug-cover-47-new-ground-reads-complete.md)
- [cover-48: healthy feeds read incomplete](bug-cover-48-healthy-feeds-read-incomplete.md)
- [cover-49: phones that switch off lower a sound town's coverage](bug-cover-49-churn-lowers-a-sound-towns-coverage.md)
- [cover-50: a takeover hides a hole](bug-cover-50-a-takeover-hides-a-hole.md)
- [cover-51: a dead feed's crowd reads complete, if it had just moved](bug-cover-51-a-moved-crowds-ground-is-forgotten.md)
- [cover-52: `coverage` forgets a loss that is three minutes old](bug-cover-52-an-old-loss-is-rescaled.md)
- [cover-53: a quiet partition excuses a dead one](bug-cover-53-a-quiet-partition-excuses-a-dead-one.md)
- [cover-54: a JSON request that is sent again reads as lost](bug-cover-54-a-resent-request-reads-lost.md)
- [cover-55: a second deploy that lacks phones read complete](bug-cover-55-a-second-deploy-that-lacks-phones.md)
- [cover-56: three losses read complete, though the promises don't excuse them](bug-cover-56-losses-that-the-promises-do-not-excuse.md)
- [cover-57: `upgrade finish` forgets a silent partition](bug-cover-57-an-upgrade-forgets-a-silent-partition.md)
- [cover-58: a restore forgets a silent partition](bug-cover-58-a-restore-forgets-a-silent-partition.md)
- [cover-60: an area inside an even loss gets no coverage](bug-cover-60-thin-tiles-make-an-even-loss-uneven.md)
- [cover-120: a light loss is now and then off by a little over 0.02](bug-cover-120-a-light-loss-is-a-little-off.md)
- [cover-121: the last phones of a returning feed were missed too little](bug-cover-121-the-last-phones-of-a-returning-feed.md)
- [cover-122: `false` for a carry after a feed was cut off](bug-cover-122-false-after-a-cut-off-feed.md)
- [cover-123: an exclusion that begins during the upgrade leaves `complete` null](bug-cover-123-an-exclusion-during-the-upgrade.md)
- [cover-61: a feed that is short of a core declares a hole](bug-cover-61-a-feeds-own-stall-reads-as-a-hole.md)
- [cover-62: a brief fault of a large source hides a town's loss](bug-cover-62-a-brief-fault-in-a-slow-town.md)
- [cover-63: one of two runs of a named part is killed, and is not missed](bug-cover-63-a-second-run-of-a-named-part.md)
- [cover-64: a dead feed of idle phones passes for replaced](bug-cover-64-a-dead-feed-of-idle-phones.md)
- [cover-65: one source's fault makes far, healthy towns incomplete](bug-cover-65-a-hamlet-makes-a-source-serve-everywhere.md)
- [cover-66: an added part that waits for its rows reads incomplete](bug-cover-66-an-added-part-that-waits-for-rows.md)
- [cover-67: a whole town reads `false` for a few epochs](bug-cover-67-a-whole-town-reads-false.md)
- [cover-70: a village of idle phones with late rows reads `true` for an epoch](bug-cover-70-a-village-of-idle-phones-with-late-rows.md)
- [cover-71: four healthy cases are not `true`](bug-cover-71-needless-doubts.md)
- [cover-72: some losses have no `coverage`](bug-cover-72-losses-with-no-coverage.md)
- [cover-90: a feed that died during the upgrade was forgotten](bug-cover-90-a-feed-that-dies-in-the-upgrade.md)
- [cover-91: a small town that lags reads `true`](bug-cover-91-a-small-town-that-lags.md)
- [cover-92: short counts that more memory would show](bug-cover-92-short-counts-that-could-be-seen.md)
- [cover-94: what awaited towns miss](bug-cover-94-what-awaited-towns-miss.md)
- [cover-93: a small source's hole made ground outside its declared area `false`](bug-cover-93-a-guess-outside-a-declared-area.md)
- [cover-99: a sound source read `lapsed` after heavy shedding](bug-cover-99-lapsed-after-shedding.md)
- [cover-124: with a carry under an epoch, a pause reads `true`](bug-cover-124-a-pause-under-a-short-carry.md)
- [cover-125, cover-126, cover-127: an invalid row loses what could be read of it](bug-cover-125-what-is-left-of-an-invalid-row.md)
- [cover-128: a long hole in a recording is not missing](bug-cover-128-a-long-hole-in-a-recording.md)
- [cover-129: a topic with several transactional producers is never complete](bug-cover-129-commit-markers-pass-for-lost-records.md)
- [cover-130: after shedding, a healthy source is `fallen`](bug-cover-130-fallen-after-shedding.md)
- [cover-131: timers and excuses let a short town read `true`](bug-cover-131-a-seen-lack-is-forgotten.md)
- [cover-132: a doubt about a village holds for any area around it](bug-cover-132-a-doubt-has-no-size.md)
- [cover-133: a loss has no `coverage` after lost tables or a surge](bug-cover-133-no-coverage-after-lost-tables.md)
- [cover-134: an area that just crosses the edge of a loss is off by over 0.02](bug-cover-134-an-area-at-the-edge-of-a-loss.md)
- [cover-135: phones that walk out of a dead feed's ground passed for a handover](bug-cover-135-phones-that-walk-out-pass-for-a-handover.md)
- [cover-136 and cover-137: a stalled partition passed for replaced](bug-cover-136-a-stalled-partition-passes-for-replaced.md)
- [cover-138: reading the carry again forgot the phones that were missing](bug-cover-138-a-reread-forgets-missing-phones.md)
- [cover-139: under a long grace, an overlapping deploy reads `false`](bug-cover-139-a-deploy-under-a-long-grace.md)
- [cover-140: opt-outs after a parcel was packed make its source incomplete](bug-cover-140-repacked-opt-outs-doubt-the-source.md)
- [cover-141: a source that closes is missed though another has all its phones](bug-cover-141-a-spare-source-is-missed.md)
- [cover-142: three kinds of invalid row have 1% each](bug-cover-142-three-kinds-of-invalid-row.md)
- [cover-143: a city's slight lack and a village's doubt add up to a short `true`](bug-cover-143-a-slight-lack-is-kept-nowhere.md)
- [cover-144: a village that has all its phones back can flicker `null`](bug-cover-144-a-whole-village-flickers.md)

### Leaks and ways in

- [leak-1: a place's `visits` left blank at an exact, constant threshold](bug-leak-1-fixed-gate-of-visits.md)
- [leak-2: a revoked key worked again](bug-leak-2-revoked-key-works-again.md)
- [leak-3: one key within its limits stalled or ended a gateway](bug-leak-3-one-key-stalls-a-gateway.md)
- [leak-4: coverage listed a lone phone's tile, and gave away a total under k](bug-leak-4-coverage-showed-fewer-than-k.md)
- [leak-5: a revoked feed's JSON reports were counted](bug-leak-5-revoked-feed-is-counted.md)
- [leak-6: regions and places with less than the minimum area](bug-leak-6-less-than-the-minimum-area.md)
- [leak-7: positions that were refused as `sparse` are still used](bug-leak-7-sparse-positions-are-still-used.md)
- [leak-8: storage received two cloaks of one epoch](bug-leak-8-two-cloaks-of-one-epoch.md)
- [leak-9: a token gave away its key, and Prometheus could create keys](bug-leak-9-token-and-scraper-give-too-much.md)
- [leak-10: limits of privacy, keys and the audit log](bug-leak-10-limits-of-privacy-and-keys.md)
- [leak-11: a full disk tore a line of the audit log, and a callback's secret could get in](bug-leak-11-audit-log-torn-line.md)
- [leak-12: `node recover` sent a second cloak, and jammed the cluster](bug-leak-12-recovery-sends-a-second-cloak.md)
- [leak-13: widening the service area left a missing crowd in the wrong tile](bug-leak-13-widening-splits-a-dark-tile.md)
- [leak-14: a name of many accents stalled a gateway for every key](bug-leak-14-a-name-of-accents-stalls-a-gateway.md)
- [leak-15: one valid polygon ran a gateway out of memory](bug-leak-15-touching-holes-end-a-gateway.md)
- [leak-16: a daily habit shows within a month](bug-leak-16-a-daily-habit.md)
- [leak-17: two stolen proxy keys mislead a client with old settings](bug-leak-17-two-stolen-proxy-keys.md)
- [leak-20: polygons side by side were refused, far within the stated limit](bug-leak-20-adjacent-polygons-refused.md)
- [leak-21: a key with a very long name got tokens that no gateway took](bug-leak-21-a-long-name-spoils-tokens.md)
- [leak-22: a place's notes went under k and the minimum area](bug-leak-22-notes-under-k-and-the-minimum-area.md)
- [leak-23: a cut opt-out list passes for whole](bug-leak-23-a-cut-opt-out-list.md)
- [leak-24: a crowd on excluded ground shows in the rest object](bug-leak-24-a-crowd-on-excluded-ground.md)
- [leak-25: an opt-out line with more than a name matched nobody](bug-leak-25-a-line-that-matches-nobody.md)
- [leak-26: usual spellings made a second phone](bug-leak-26-spellings-make-a-second-phone.md)
- [leak-27: a restore undid an opt-out list, an exclusion or a revocation](bug-leak-27-a-restore-undoes-privacy-records.md)
- [leak-28: a phone's number reached the feed's log](bug-leak-28-a-number-in-the-log.md)
- [leak-29: holes in the audit](bug-leak-29-holes-in-the-audit.md)
- [leak-30: a region can really hold under k phones](bug-leak-30-a-region-of-under-k-phones.md)
- [leak-31: comings and goings at known times add up](bug-leak-31-repeated-visits-add-up.md)
- [leak-32: a place shaped as a thread singles out one room](bug-leak-32-a-room-on-a-thread.md)
- [leak-33: listed phones were taken by a stale list](bug-leak-33-a-stale-opt-out-list.md)
- [leak-34: a cut-off gateway answered a revoked key, and a resumed watch passed `--history`](bug-leak-34-a-gateway-outlives-a-revocation.md)
- [leak-35: `/v1/info` did not note a small k or cell](bug-leak-35-no-note-of-a-small-k.md)
- [leak-36: a stale phone key makes a second phone](bug-leak-36-a-stale-phone-key-makes-a-second-phone.md)
- [leak-37: a power cut could take a gateway's whole audit log](bug-leak-37-a-power-cut-takes-the-audit-log.md)
- [leak-38: a cell's point passes for a GPS fix](bug-leak-38-a-cells-point-passes-for-gps.md)
- [leak-39: a number with two valid readings can be two phones](bug-leak-39-two-valid-readings-of-a-number.md)
- [leak-40: a proxy that woke from a pause took phones that had opted out](bug-leak-40-a-paused-proxy-counts-opt-outs.md)
- [leak-41: JSON counted listed phones while the proxies' lists differed](bug-leak-41-json-with-differing-lists.md)
- [leak-42, leak-43: one phone shows in what is said of completeness](bug-leak-42-one-phone-shows-in-completeness.md)
- [leak-44: one coarse phone shows in its square's share of doubted positions](bug-leak-44-one-coarse-phone-shows.md)
- [leak-45: a restore lost the kind of id, and opted-out phones were counted](bug-leak-45-a-restore-loses-the-kind-of-id.md)
- [leak-46: a restore undoes a revocation or an exclusion that is in no copy within reach](bug-leak-46-a-restore-undoes-unreached-records.md)
- [leak-47: one phone removed about 200 of others' trips](bug-leak-47-one-phone-removed-others-trips.md)
- [leak-48: faults let one phone change what others add to flows](bug-leak-48-faults-tie-phones-together.md)
- [leak-49: flows help some observers](bug-leak-49-flows-help-some-observers.md)
- [leak-50: turning flows on or off draws the noise anew](bug-leak-50-turning-flows-on-draws-anew.md)
- [leak-51: one phone can decide whether a tile's spread is measured](bug-leak-51-the-last-tile-with-plots.md)
- [leak-52: a cell with a tiny range passed for GPS](bug-leak-52-a-tiny-range-passes-for-gps.md)
- [leak-53: a mast's point passes for GPS](bug-leak-53-a-masts-point-passes-for-gps.md)
- [leak-54: each feed's first dozen phones at a cell's point pass for GPS](bug-leak-54-the-first-dozen-at-a-cells-point.md)
- [leak-55: one phone can count as two](bug-leak-55-one-phone-as-two.md)
- [leak-56: an answer's speed shows another key's questions](bug-leak-56-an-answers-speed.md)
- [leak-57: the privacy study has not been run on today's code](bug-leak-57-the-privacy-study-is-old.md)

### Estimates, forecasts and the map

- [est-1: the forecast ignored a crowd that was walking in](bug-est-1-forecast-ignores-an-arriving-crowd.md)
- [est-2: a named place's visitors left out those who had just come](bug-est-2-recent-arrivals-dropped.md)
- [est-3: a named place's forecast took any step for a trend](bug-est-3-a-step-read-as-a-trend.md)
- [est-4: a restart doubled a place's visitors, a move dropped them, and a gap counted as a stay](bug-est-4-restart-move-and-silence-at-a-place.md)
- [est-5: under shedding, a named place's phones were scaled up though none had been taken off](bug-est-5-shed-phones-scaled-twice.md)
- [est-6: narrow ranges for what was not seen](bug-est-6-narrow-ranges-for-what-was-not-seen.md)
- [est-47: light traffic at a place's edge was not in the range](bug-est-47-light-traffic-at-the-edge.md)
- [est-48: the example alert calls excluded ground calm](bug-est-48-the-example-calls-excluded-ground-calm.md)
- [est-49: no alert when only the range passes the threshold](bug-est-49-no-alert-when-the-range-passes.md)
- [est-50: an excluded crowd raises estimates far away](bug-est-50-an-excluded-crowd-raises-distant-estimates.md)
- [est-51: a heat map's estimate is not rounded as a count's is](bug-est-51-a-cells-estimate-is-not-rounded.md)
- [est-7: the 90% range missed far more often in many rows of the studies](bug-est-7-ranges-that-miss.md)
- [est-8: CAMARA said "no data" for a period that ends at the caller's clock](bug-est-8-camara-has-no-data-until-now.md)
- [est-9: the map showed withheld counts as numbers, and misnamed others](bug-est-9-the-map-misnames-its-numbers.md)
- [est-10: the end of a blank was read as arrivals](bug-est-10-a-blanks-end-read-as-arrivals.md)
- [est-11: an area's forecast was 3.7 times all the phones there are](bug-est-11-area-forecast-over-the-total.md)
- [est-12: overload at a window's end multiplied visitors who had left before it](bug-est-12-visitors-scaled-by-a-windows-ends.md)
- [est-13: CAMARA's 413, 415 and some 405s were not CAMARA's](bug-est-13-camara-errors-without-correlator.md)
- [est-14: a thin city got "no data" in place of "below threshold"](bug-est-14-thin-city-has-no-data.md)
- [est-15: an area's forecast `people` was seven times all the phones there are](bug-est-15-a-crowd-that-comes-again-and-again.md)
- [est-16: passers-by were forecast as present at a place with a `min_stay`](bug-est-16-passers-by-forecast-as-present.md)
- [est-17: a forecast that storage was too slow for stayed missing](bug-est-17-a-slow-forecast-is-remembered.md)
- [est-18: a shed phone entered a named place again with no report](bug-est-18-a-shed-phone-returns-without-a-report.md)
- [est-19: a named place dropped phones that had dozed six times](bug-est-19-the-ration-drops-phones-that-doze.md)
- [est-20: after a long overload, a place with a `min_stay` read 30% of its crowd](bug-est-20-an-overload-ends-stays.md)
- [est-21: phones with coarse fixes were left out of their city, and given to empty land](bug-est-21-phones-with-no-position-fill-empty-land.md)
- [est-22: a place that a crowd had left had about 100 visitors](bug-est-22-an-empty-place-has-visitors.md)
- [est-23: a crowd that replaced another at midnight was taken for it](bug-est-23-a-crowd-replaced-at-midnight.md)
- [est-24: the mean of a place that is empty between trains was out of range](bug-est-24-a-mean-with-blanks-read-high.md)
- [est-25: phones that were taken again after an overload were new visitors](bug-est-25-shed-phones-came-back-as-new-visitors.md)
- [est-26: a place with a `min_stay` forecast nobody while 3,000 stood in it](bug-est-26-a-crowd-yet-to-prove-its-stay.md)
- [est-27: after a fault, a place with a `min_stay` read half its seated crowd](bug-est-27-a-fault-ends-stays.md)
- [est-30: the map painted ground that was not yet served as empty](bug-est-30-the-map-paints-unserved-ground.md)
- [est-31: a client that refused CSV got CSV](bug-est-31-refused-csv-was-sent.md)
- [est-32: after a gap, a place with a `min_stay` read a sixth of its crowd](bug-est-32-a-gap-ends-no-stay.md)
- [est-33: those who came to a place with a `min_stay` while their feed was out were not in its range](bug-est-33-arrivals-were-missing-elsewhere.md)
- [est-34: a crowd that stepped out of a place and came back was surely new](bug-est-34-a-crowd-that-came-back-was-new.md)
- [est-35: a place whose stays have yet to be proved reads as one with too few](bug-est-35-unproved-stays-read-as-too-few.md)
- [est-39: the example alert printed a lost minute as withheld](bug-est-39-a-lost-minute-read-as-withheld.md)
- [est-40: after a fault, a range holds those who can't be due yet](bug-est-40-in-range-before-they-are-due.md)
- [est-45: the forecast of a first match got worse at a named stadium](bug-est-45-a-named-stadiums-first-match.md)
- [est-46: a crowd that ends at a drawn outline read low, out of range](bug-est-46-a-crowd-that-ends-at-the-outline.md)
- [est-52: a predicted cell can disagree with the place around it](bug-est-52-a-cell-in-an-emptying-stadium.md)
- [est-53: excluded ground is not always named as the cause](bug-est-53-excluded-ground-that-is-not-named.md)
- [est-60: a crowd that changes over wide cells](bug-est-60-a-crowd-that-changes-over-wide-cells.md)
- [est-61: one question can get two forecasts](bug-est-61-quick-and-learned-forecasts-differ.md)
- [est-62: a small crowd on empty ground](bug-est-62-a-small-crowd-on-empty-ground.md)
- [est-63: where people walk, a drawn outline's range missed](bug-est-63-a-walking-crowd-spills.md)
- [est-64: `usual` and forecasts missed timetabled trains](bug-est-64-trains-between-the-marks.md)
- [est-65: sending `events` hid the daily rush](bug-est-65-events-hid-the-daily-rush.md)
- [est-66: CAMARA's device count had its own forecast, and hid its doubt](bug-est-66-camara-forecasts-differ.md)
- [est-67: some kinds of range hold under nine times in ten](bug-est-67-other-ranges-that-miss.md)
- [est-68: a forecast halves for a minute as its crowd grows](bug-est-68-a-forecast-falls-as-its-crowd-grows.md)
- [est-69: a week's visits had an absurd range, and a crowd is called too few](bug-est-69-an-absurd-range-and-a-wrong-hint.md)
- [est-70: on a network's events, a crowd between two wide cells is out of range](bug-est-70-a-crowd-between-two-wide-cells.md)
- [est-71: a watch says `below` while a known train is overdue](bug-est-71-a-late-train-reads-below.md)
- [est-72: each repeat of `usual` was charged in full](bug-est-72-usual-was-charged-again.md)
- [est-73: a stopped sender's phones were both present and missing](bug-est-73-present-and-missing.md)
- [est-74: flows missed short visits between reports](bug-est-74-short-visits-between-reports.md)
- [est-75: a forecast goes flat, with a narrow range that misses](bug-est-75-a-forecast-goes-flat.md)
- [est-76: the ration gave riders to a station that they only passed](bug-est-76-the-ration-moved-a-leg.md)
- [est-77: a `min_stay` hid the trips that ended in a place](bug-est-77-min-stay-hid-trips.md)
- [est-78: midnight, a first day or a redrawing gave riders the wrong station](bug-est-78-midnight-moved-a-leg.md)
- [est-79: an outage shortened dwell times long afterwards](bug-est-79-an-outage-shortened-stays.md)
- [est-80: a seated crowd arrived again](bug-est-80-a-seated-crowd-arrived-again.md)
- [est-81: the range of arrivals left out rationed visits](bug-est-81-arrivals-left-out-the-ration.md)
- [est-82: a missed last stop gives its leg to the stop before](bug-est-82-a-missed-stop-moves-a-leg.md)
- [est-83: in people, a point's visitors were under its own peak](bug-est-83-a-point-in-people-was-under-its-peak.md)
- [est-84: no bound allows for the legs that a ration drops](bug-est-84-no-bound-allows-for-the-ration.md)
- [est-85: reports five minutes apart made travel times 52% too long](bug-est-85-seldom-reports-lengthened-trips.md)
- [est-86: values that are far off, inside wide ranges](bug-est-86-values-far-off-in-wide-ranges.md)
- [est-87: a new place's first arrivals are taken for a seated crowd](bug-est-87-arrivals-at-a-new-place.md)

### Alerts and the board

- [api-1: an alert was never sent, or never ended](bug-api-1-a-resumed-alert-is-wrong.md)
- [api-2: `set time-zone` changed closed answers](bug-api-2-a-time-zone-changes-closed-answers.md)
- [api-3: the page showed short or old numbers as good ones](bug-api-3-short-or-old-numbers-look-good.md)
- [api-4: the time, window or limit on screen was not the one in use](bug-api-4-the-screen-and-the-question-differ.md)
- [api-5: five small faults of the page](bug-api-5-small-faults-of-the-page.md)
- [api-6: a watch of all places misses alarms around a redraw, for an `--area` key](bug-api-6-a-redrawn-place-ends-for-an-area-key.md)
- [api-7: one place that leaves a key's area puts the whole board out of date](bug-api-7-one-place-puts-the-board-out-of-date.md)
- [api-8: a place's name passed to another place](bug-api-8-a-name-passes-to-another-place.md)
- [api-9: counts fail as a gateway warms up](bug-api-9-counts-fail-as-a-gateway-warms-up.md)
- [api-10: a peak in people across a change of scale](bug-api-10-a-peak-across-a-change-of-scale.md)
- [api-11: no alert when a busy place loses its feed](bug-api-11-no-alert-when-a-busy-place-goes-blind.md)
- [api-12: areas with one name give a false all-clear](bug-api-12-namesakes-give-an-all-clear.md)
- [api-13: an exclusion gives a false all-clear](bug-api-13-an-exclusion-gives-an-all-clear.md)
- [api-14: "No counts for a minute" comes late, or never](bug-api-14-no-counts-pages-late-or-never.md)
- [api-15: a fast clock loses the all-clear](bug-api-15-a-fast-clock-loses-the-all-clear.md)
- [api-16: Alertmanager is sent an all-clear only once](bug-api-16-an-all-clear-is-sent-once.md)
- [api-17: a webhook's 404 exits with 2, and an underscore is not named](bug-api-17-the-webhooks-exit-code-and-host.md)
- [api-18: the board's unit menu moves every limit](bug-api-18-the-unit-menu-moves-the-limits.md)
- [api-19: a warning flickers while its place is withheld](bug-api-19-a-warning-flickers.md)
- [api-20: in Flows, another time zone asks another question](bug-api-20-flows-change-with-the-time-zone.md)
- [api-21: small faults of the page](bug-api-21-small-faults-of-the-page.md)
- [api-27: a key with steps of 90 minutes got one hour's flows](bug-api-27-a-coarse-key-got-one-hour.md)
- [api-28: flows get 410 up to 4 h 15 min before they expire](bug-api-28-flows-expire-early.md)
- [api-29: a slow download is cut off after two minutes](bug-api-29-a-slow-download-is-cut.md)
- [api-30: under a long grace and short epochs, a paused leader fails counts](bug-api-30-a-long-grace-leaves-no-time-for-a-failover.md)

### Tests and the release

- [test-1: the run with mixed faults failed on coverage now and then](bug-test-1-coverage-failed-ci.md)
- [test-2: `gap declare` raced servers that were starting](bug-test-2-gap-declare-races-starting-servers.md)
- [test-3: the check of availability could get no epoch to check](bug-test-3-availability-check-had-no-epoch.md)
- [test-4: CI's fault runs passed over known failures](bug-test-4-the-fault-runs-passed-over-known-failures.md)
- [test-5: tests that had been loosened](bug-test-5-loosened-tests.md)
- [test-6: the build still called itself 0.3.0](bug-test-6-build-called-itself-0.3.0.md)
- [test-7: a probe made its own port look taken](bug-test-7-a-probe-made-its-own-port-look-taken.md)
- [test-8: a stub started before its caller would dial again](bug-test-8-a-stub-started-within-a-refusal.md)
- [test-9: a proxy that had stood still for a moment turned JSON away](bug-test-9-a-stall-turned-json-away.md)
- [test-10: a test deleted a folder while its node wrote in it](bug-test-10-a-folder-deleted-while-it-was-written.md)
- [test-11: a test's relay let a new link overtake an answer](bug-test-11-a-new-link-overtook-an-answer.md)
- [test-12: the checker expected `distinct` of a window that reaches the future](bug-test-12-distinct-was-expected-of-an-open-window.md)
- [test-13: the checker excused more than the promises do](bug-test-13-the-checker-excused-too-much.md)
- [test-14: a test needed two lost hours to be read in one page](bug-test-14-two-lost-hours-in-one-page.md)
- [test-15: a run's first fault did not wait for a healthy cluster](bug-test-15-the-first-fault-did-not-wait.md)
- [test-16: the checker used the ladder of a part with one epoch](bug-test-16-a-part-of-one-epoch.md)
- [test-17: the checker took an epoch for closed that still took reports](bug-test-17-an-epoch-that-closed-late.md)
- [test-19: A phone that stood on a place's corner was taken for a leak](bug-test-19-a-phone-on-a-places-corner.md)
- [test-20: a test needed an open log segment on every stopped member](bug-test-20-a-member-stopped-between-two-segments.md)
- [test-21: a fault run's spare server found its port taken](bug-test-21-a-stopped-clusters-ports.md)
- [test-22: the checker passes when a check had no work](bug-test-22-a-check-with-no-work-passes.md)
- [test-23: no test can see a missing sync](bug-test-23-no-test-sees-a-missing-sync.md)
- [test-24: open bugs had no marked test, and the README no list](bug-test-24-open-bugs-had-no-marked-test.md)
- [test-25: sixteen groups of tests are looser than in 0.4.0](bug-test-25-tests-looser-than-in-0.4.0.md)
- [test-26: the checker lacks rules and loads](bug-test-26-missing-rules-and-loads.md)
- [test-27: tests that can fail with no bug](bug-test-27-tests-that-fail-with-no-bug.md)
- [test-28: the manual contradicts itself](bug-test-28-the-manual-contradicts-itself.md)
- [test-29: three tests demanded too little](bug-test-29-three-tests-that-demand-too-little.md)
- [test-30: checks were loosened for release 0.7.0](bug-test-30-checks-that-were-loosened.md)
- [test-31: the record's check failed for two faults of its own](bug-test-31-two-faults-of-the-records-check.md)
- [test-32: CI checks one load, and two harnesses that found bugs are gone](bug-test-32-one-load-and-lost-harnesses.md)
- [test-33: no test holds eleven clauses of the judge](bug-test-33-clauses-that-no-test-holds.md)
- [test-34: two checks see less than they seem to](bug-test-34-two-checks-that-see-too-little.md)
- [test-35: failures that were not traced](bug-test-35-failures-that-were-not-traced.md)
