# core-16: Four failures that were not shown again

**Found by** earlier benchmarks and fault runs. The testers, who are models, did not show them on version 2's last commit. **The first is open, the second is half fixed, the third is a limit, and the fourth is fixed as far as there is data to rehearse on.**

| What | Seen | What is known |
|---|---|---|
| 15.3 s from sending to counting | 100 million phones, with the leader and a storage server killed | The scan takes most of it. [Paged pulls](bug-core-2-a-distant-follower-makes-counts-late.md) remove round trips after a kill; that was not measured at this size, for want of cores. With 4 million phones the same faults gave 13.2 s. An earlier attempt at this release also found that a returning proxy made such epochs late, and evened out the tallies. That is speed work, and was not taken over. |
| No settled leader for 40 s | All members killed, at a load average of 240 | Slow starts and TLS handshakes. That is beyond the fault budget, and the cluster went on by itself. It was not tried again. |
| "All is well" with a damaged copy | Damage in a file that nothing reads | The scrubber reads 250 kB/s, so 8 GB take nine hours. See below. |
| A cold gateway 4 to 6 s behind | Started before the cluster had data, then 1,000 counts a second | It had nothing to [rehearse](cold-gateway.md) on. It was not tried again. |

The first two have no marked test. They come of the time that real work takes.

## No settled leader

Five proxies on one core beside 20 busy loops showed it again: each had a thirtieth of a core, and there was no leader for most of 90 s. Raft's threads took half of that share and the idle loop most of the rest, so no shedding could help.
Beside 6 busy loops, with [the new shedding](overload.md) and no hand-over of a busy leader, the leader stayed and every epoch was sealed. The first case was not run again with those.

**The leader now stays.** A member measures how late its own thread wakes, and stretches its election timeout by that, up to eight times (`ElectionTimeout`). Backing off after failed elections, the usual cure, would also slow the election after a split heals.
Ratis fixes the timeout at its start, so this sets a private field. The start gate rests on an election being over in a known time, so it waits out the longest, but only if some voter does not answer.

**Epochs are still late.** Beside 25 busy loops, five proxies kept one leader for 90 s, but sealed only two epochs. An idle proxy of five took a tenth of a core on that machine, three times its share.
Nearly half of that is its loop, which mostly trades heartbeats and probes, and a third is the ledger. Slowing those when all are starved is the next thing to try; every limit on silence would have to stretch with them.

## At 100 million phones

That load [is an overload](overload.md#at-100-million-phones) of the machine on which it was run again. The epochs around the leader's death took 17.6 and 17.8 s, as did the one before them.

## The cold gateway

A gateway that finds no data now waits for some, and rehearses a minute after it, while it stays ready. With 4 million phones, 1,000 counts took an unrehearsed gateway 9.8 CPU-seconds, with a p99 of 83 ms.
Its twin in the same cluster, six minutes after the first data, took 4.5, with 24 ms. That is one run, on a busy machine. A load that begins with the very first epoch still meets a cold gateway.

The first version rehearsed at full speed, took half of a core that it shared with the proxies, and brought counts to 15.0 s. With 20 ms between questions it still took a quarter. It now rests 15 times as long as each question took.
`WarmUpTest.aGatewayThatStartedBeforeTheDataWarmsUpAfterItAndStaysReady` holds it.

## Damage that nothing reads

**Fix.** Damage that comes through the file system, such as a stray write or a copy that was cut short, changes the file's time. A server looks at its finished files' times as it starts and every 30 s,
and the scrubber reads those that have changed before any other (`WriteTimes`). At a start, that is a file which is newer than its folder.

**What is left.** `status` still passes until that read, which after a refill or a restore waits behind all the new files. And a disk that changes bytes by itself changes no time, so that waits for its turn.
No fix of that is possible short of reading every file for each `status`, since a bit may flip just after any read. The block still has two sound copies, so the next fault within the budget loses nothing.

So it is [a limit](../docs/reference/limits.md), and `status --scrub` lets an operator pay for that reading when it matters. Each call reads for a second, so a command that is interrupted leaves no work behind.
`DamageTest.aBitThatTheDiskFlippedIsFoundByAScrub` replaces the test that wanted `status` to know without any read.

**Options that lost.** Reading everything after each start, and being unwell until then, would hold up each step of a rolling restart for as long as its disk takes to read, and find nothing that flips later.

**Test.** `DamageTest.aFileThatAnotherProgramWroteToIsHealedLongBeforeItsTurn`, with the server up and down. Both failed before.

**Cost.** A `stat` of each file every 30 s, about 28,000 for 92 days, and their times in memory. Each new file is read back once more, within the scrubber's rate. Neither was measured.

## Checked as a limit

A bit can flip just after any read, and no partner's answer is wrong for it. But `status` says that all is well, and not how long ago the files were read. So [the check](checking-the-limits.md) lists it only as a bug.

## A large cold start

Five proxies with 20 million phones on four cores were profiled from their start. In their first three minutes their compilers took 99 CPU-seconds, and in the first 40 s of load nearly as much as the scans.
The gateway was up to 24 s behind, and its reads took a core of storage. Fresh memory cost 8%, and up to a quarter in a leap. So the first three or four epochs really are two to four times as dear as later ones.
An epoch's share is set before the last one has been timed, which adds two more.

Compiling only code that is twenty times hotter saved about half of the compilers' time, but the loops then took 0.77 cores for 0.54 at 40 million phones. Shedding ended no sooner than in the run beside it, so that was dropped.

Five proxies with no reports took 0.16 cores in their loops, and 0.14 in the ledger. The loop's profile is flat, over about a hundred wake-ups a second. Only fewer heartbeats would cut it, and every limit on silence rests on those.

## A leap, and the cost of new phones

**Partly fixed.** A model tester of 0.5.0 listed it again: after a leap in load, verdicts took up to 68 s.

**Cause.** Logging each early scan showed it. A phone that is new to a large table costs about seven known ones, and the pace was measured on known ones.
Shedding goes by a phone's hash, so in a leap's first epoch nearly all admitted phones are new, *at any share*. Early scans also began before the leap was noticed, and added phones that were then shed.

**Fix.** `NewPhones` counts each new phone as seven reports, both in what the last three epochs showed time for and in the next one's work. So a leap's first epoch takes few phones, and the share rises as fast as there is time to add them.
Phones are new if a sample shows more of a shard than the ledger last counted. So neither a backlog nor a dead proxy's shards are new. The same sample shows a leap a second in, before the first early scan.

Each row is one run of `checker/record/overload.py`, with the cluster on one core of a busy machine.

| Rule | Load, in millions | Counted in each epoch of the leap | Slowest verdict | Epochs over 15 s |
|---|---|---|---|---|
| 0.5.0 | 2, then 12 | 8.0, 8.0, 7.8, 7.1, 6.8, 7.2, 6.7 | 40.8 s | 7 of 7 |
| **Failed:** bound only the rise in reports, as the deleted `bounded-leap.patch` did | 2, then 12 | 3.2, 3.3, 3.1, 3.2, 3.2, 3.8, 4.5 | 28.1 s | 3 of 7 |
| New phones count sevenfold, against the old pace | 2, then 12 | 1.2, 2.1, 2.8, 3.2, 3.4, 3.7, 4.0, 4.2, 4.6 | 16.5 s | 1 of 9 |
| And in the measured time too | 2, then 12 | 2.0, 3.5, 4.7, 6.8, 7.6, 7.5, 9.2 | 15.0 s | 0 or 1 of 7 |
| The same | 5, then 20 | 2.1, 3.4, 4.2, 6.7, 7.2, 7.1, 6.5 | 21.4 s | 4 of 7 |
| **Today:** only in an overload | 2, then 12 | 1.5, 2.5, 3.2, 4.4, 6.1, 7.6 | 19.9 s | 2 of 6 |
| 0.5.0, next on the same cores | 2, then 12 | 7.9, 7.4, 6.6, 5.7, 5.7, 5.7 | 54.2 s | 6 of 6 |
| Today's, next again | 2, then 12 | 1.6, 2.5, 3.1, 4.3, 5.3, 5.3 | 16.8 s | 1 of 6 |

**The first version shed a rise that fitted.** A second tester went from 2 to 6 million phones, twice. It shed 2.6 and 3.9 million reports and took 22 and 23 s, where 0.5.0 shed none and took 18 and 16 s.
So the rule now applies only where the pace would shed anyway. In one run since, on a saturated machine, that rise's first epoch was whole and took 21 s, and the next four shed 2 to 9%. Side by side on a quiet one, neither this nor 0.5.0 shed any, and both took 16.3 s.

In two more runs the machine was far slower, and lost about a fifth of its time to other guests. A cold start of 3 million took 37 s with the new rule, and one of 5 million 56 s on 0.5.0. Both were still shedding when the leap came, and neither was then much late.

**Test.** `NewPhonesTest`. Before, a leap's first scans took 31 to 48 s in its model; now no epoch's take 10.

**Cost.** A leap's first three epochs count a fifth to three fifths of what they did, and can count fewer phones than before the leap.

**What is left.**

- A leap's first epoch is still late, and some near the best rate are. The cause was not traced.
- A rise that stays within the pace is taken whole, and its first epoch can be late.
- A cold start, or a leap from under a million reports a proxy, still risks 4 million, since no large epoch has been timed. `norOneOfALeapFromFewPhones` is marked for that. Timing the open epoch's own early scans is the fix to try.
- Five proxies with a thirtieth of a core each still need more than that when idle. 0.5.0 took 74.5 s there, and nothing here changes it.

## A leap from few phones

**An attempt that was not kept.** With no large epoch timed, `NewPhones` took the first limit as the time that there is, so that new phones counted sevenfold against it.
`overload.py 0.2x2 8x3` ran three times with each rule, side by side.

| Rule | Counted in the leap's three epochs, in millions | Slowest verdict of each run |
|---|---|---|
| Today's | 4.0 to 6.0 in each | 21.7, 25.1, 24.5 s |
| The attempt | 0.9, 1.7, and 2.6 to 3.0 | 13.5, 13.0, 13.6 s |

It is in time, but sheds while there is room. `LargeEpochsPaceTest` then counted 13% of the best rate in a leap's first epoch, where it demands 80%. And `norOneOfALeapFromFewPhones` still failed, with 10.6 s for 10.
Only a timing of the open epoch's scans could tell those two tests' loads apart. That was not built.

## Warming up

A proxy now [warms up](warming-up.md) before a large load. In one cold start of 16 million phones on five cores, the slowest verdict took 17.4 s, from 28. That is still late, so this stays open.

## Timing the open epoch

That [has now been built](shedding-a-leap.md), and `RandomLeapsTest` holds leaps and cold starts to a tally of 3 s. `norOneOfALeapFromFewPhones` stays marked: its model has no early scans, as when a proxy lacks the memory for them.
Starved cores are as they were.

## A stall while it sheds

`LinkPace` took any queue that stands for 0.8 s in a shed epoch for full links, and then allowed two fifths of what came through, and 1% more in each epoch. So a busy host could keep a cluster half shed for ten minutes.
A cold loop's measure rose quickly, but a second stall still set it for good. [One cold start in three](a-hundred-million-phones.md#the-second-trial) showed that pattern; its pace was not logged.

**That is mostly fixed.** A measure is now [taken back if the links are seen to carry far more](stalls-and-thin-links.md). Letting it rise quickly was tried on separate machines, and failed.
A host that is slow just as the load leaps still sets it, and a leap on links of 60 Mbit/s is late.

## Two more, from the clients' record

[The record for 0.7.0](clients-record-for-0.7.0.md#on-the-release) found a needless shedding at a cold start, and a late epoch at a slot's end with 100,000 places. The first is not traced, and has no marked test.

## core-16d: a slot's end with 100,000 places

**Fixed.** A tester, which is a model, then saw it at every slot's end: 17 to 28 s, with 2,000 phones and no fault.

**Cause.** Every place drew its ladder's noise, some 500 knots, even if all its counts were under k. With few phones, one thread of one proxy did all of that.

**The fix.** A ladder draws only from its first count of k or more, and ten knots in one call of the cipher. A proxy cloaks its partitions of places side by side. The bytes are those of 0.7.0, and `PlaceCloakTest` holds both that and the work.
In one run of the tester's case on three cores, the slot's last epoch then took 11.2 s, and the two before it 11.0 and 10.8.

| µs of CPU for a place, in three alternating runs on a busy machine | 0.7.0 | Now |
|---|---|---|
| Empty, with the first compiler alone | 116 to 119 | 2.4 to 2.6 |
| Empty, with both compilers | 43 to 51 | 1.7 to 2.2 |
| Busy, with the first alone | 120 to 123 | 112 to 122 |
| Busy, with both | 50 to 57 | 27 to 31 |

**Nothing is drawn ahead.** By those figures, 100,000 *busy* places take 3 s of CPU, or 12 s with the first compiler alone, over all cores and, from 200,000 phones, all proxies. That was not run on a cluster.
The noise could be drawn through the slot, for the places that were busy at its last end, in about 6 MB. That would help a single machine of a few cores.

## core-16a: a leap on thin links with few feeds

**Fixed.** A model's [run on separate machines](stalls-and-thin-links.md#what-is-left) found it: four feeds on links of 60 Mbit/s were never shed, fell 51 s behind, and lost reports.

**The lost reports had not been acknowledged.** That run kept no verdicts, so this is from `ThinLinkLeapTest`, which has the real feeds and proxies. Before the fix, millions of reports were answered `late` or `unavailable`, and others were counted after up to 110 s.
Every epoch stored at least as many phones as there were `counted` verdicts that named it. So P1 held, and *available* did not.

**Cause.** A feed has four batches on their way to a proxy, 3.2 MB in all. Four feeds never filled a window of 16 MB, so no batch waited in a proxy, and the queue stayed in the links and the feeds.

**The fix.**

- The window goes by time. While most holders have a copy that is older than 100 ms and two round trips (`LinkQueues`), each batch that ends takes its room away, down to 1 MB. Otherwise it adds as much. No rate is estimated.
- The shedder is told for how long a queue has *stood*, in the window or on the links. It was told how long the first batch had waited, which so few batches keep under 300 ms however far behind their feeds are.
- A queue that stands for 8 s is believed outside a leap too. A load that *grew* past its links was never shed either: in `FullLinksTest.soIsALoadThatGrowsPastThem` it fell over a minute behind, and is now under a second behind at each epoch's end.

| Feeds, at a fifth of that run's load and links | Before | Now: the slowest verdict of the leap's first four epochs |
|---|---|---|
| 1 | Nothing shed; from the third epoch on, all `late` | 11.4 s |
| 2 | Not run | 15.5 s |
| 4 | Nothing shed; 111 s, and up to 57% of an epoch refused | 13.7 s |
| 12 | Not run | 11.4 s |

At the full load one feed took 11.2 s. Work takes no time in these runs.

**On real processes,** in one run with four feeds, a fifth of that load and a relay that gave each connection 1.5 MB/s, the leap took 14 to 23% of the phones, and no report was lost. Its second epoch took 16.9 s, and the others at most 13.4. The build before was not run so.

**What failed.**

- **The window alone.** With one feed at the full load, the window's queue emptied several times a second while the links were always full, and nothing was shed. So a queue on the links counts too, and gaps of 200 ms don't end it.
- **Remembering no capacity.** `LinkPace` was cut down to "take 40% of what comes through a standing queue, and a quarter more after each calm epoch", with no judging of stalls. That deletes about 130 lines. It failed 25 of `FullLinksTest`'s 31 cases: a stall cuts the share so far that a quarter an epoch does not restore it within a minute.
  On thin links it filled them again every six epochs. In 16 epochs with twelve feeds it took 0.7 to 2.5 million phones and up to 16.4 s, where `LinkPace` took 0.7 to 1.5 million and 11.6 s. With four feeds it had four epochs over 15 s, for two. It did not cure the slow spell in a leap either. So `LinkPace` stays.
- **Going by each batch's whole time** was only reasoned out. A batch waits for its slowest holder, so one thin link would shrink every proxy's window until no copy was late enough to go round it.

**Cost.** Hosts so starved that over 1 MB of copies take 100 ms for most of a second now count as full links, in a leap or while shedding. In one real cold start and leap to 8 million phones, on four cores of a very busy machine, no queue was believed.

**What is left (core-16e).** A later epoch's verdicts can still take up to 17 s. In the one case that was traced, resting standbys fetched their journals over the same full links for five seconds. `andItsFirstEpochsAreAlwaysInTime` is marked.

## core-16b: a first epoch that is shed though it fits

**Partly fixed.** `NewPhones` ignored the floor of 100,000 reports that every other limit has, so a slow first scan cut even 80,000. It now has it (`FirstEpochTest`). The run that found this was not repeated.
It is still easy to see on a busy machine. In one run each of 3 and then 8 million phones, 0.7.0 took 11, 69, 92, 95 and 98% of them, and this build 38, 100, 23, 60 and 100%. The log blames scans or memory, far under their limits.

**What failed.** Giving `overruns` the tally's 2 s as well. `RandomLeapsTest` then failed 5 seeds of 40, for 2. `soIsOneThatTheTallyWouldFinishInTime` is marked.

## core-16c and e, and what is left

[The study](shedding-only-what-does-not-fit.md) has the causes and figures.

- **Fixed:** a host that is slow just as the load leaps (`FullLinksTest.aSlowSpellInALeapIsOverWithinAMinute`), and a late epoch after a leap on thin links (`ThinLinkLeapTest.andItsFirstEpochsAreAlwaysInTime`).
- **Fixed:** a cold start's later epochs stayed shed (`RandomLeapsTest.aStartOnColdCodeHoldsNoLaterEpochDown`), and seed 35.
- **Open:** the first epoch itself can still be shed though it fits. Seed 28 is late, and so are nine seeds of 40 with cheap phones, of which two are marked.
- **Open:** 70 million phones on eight cores rose just past what the cores could do, and were 59 s late, in one run. The guards against that have not been run on real processes.
