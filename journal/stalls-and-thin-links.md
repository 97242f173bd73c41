# Telling a stall from thin links

This is the rule of 0.7.0. The limit now goes by [the time that links are busy](shedding-only-what-does-not-fit.md#links).

**The problem.** While a cluster sheds, `LinkPace` takes a queue that stands for 0.8 s for full links. It then allows two fifths of what came through, and 1% more in each epoch.
A stall makes such a queue too, and so kept a cluster [half shed on idle cores](bug-core-16-four-failures-not-shown-again.md#a-stall-while-it-sheds) for ten minutes.

**The rule.** Full links carry all that they can. So a measure is taken back if either of two facts shows that they were not full:

- In some second they carried half as much again as both the epoch's load and the best that they kept up while the queue stood. That is a stall's backlog, which drains.
- A whole epoch has passed with no queue, and while it stood they carried under four fifths of an earlier epoch. That is a host which was slow.

Links are never filled just to find out. Each shed epoch now logs what limits the proxy, and each queue logs how it was judged, with its three rates.

## On separate machines

**The question, which only they can answer.** Does a rule keep the 15 s on links that are really thin? The model has no sealing on its links, and the seeded clusters never fill a window of 16 MB.

Each run had two clusters side by side, of the build before and of a candidate. Each had three proxies of 4 cores in three sites, on virtual machines, and twelve `SurgeFeed`s. All runs took 24 core-hours.
Times are an epoch's slowest verdict. No count was asked.

### Thin links

Each pair of proxies had 60 Mbit/s, and 4 million phones leapt to 28 million. Each row is one run, and leaves out the leap's first three epochs.

| Rule | The slowest verdict | The build before, beside it |
|---|---|---|
| **Failed:** double the limit until the links fill twice at one rate (`c7dc2489`) | 16.6 s, and 15.9 s for the epoch before the try | 17.6 s, as its leap's backlog ended, and then 15.5 s |
| **Failed:** and only up to what single calls have shown of a link (`017986cb`) | **47.8 s, and 660,000 reports lost** | 13.7 s |
| Today's | 13.4 s. All three proxies judged the links full. | 12.1 s |

### A stall while it sheds

The links were free, and 1 million phones leapt to 30 million, with one scan thread a proxy. In the leap's second epoch, every link was held to 10 Mbit/s for 4 s. These are the shares from that epoch on, in one run.

| Build | % of the phones |
|---|---|
| Before | 49, 50, 55, 56, 58, 59, 61, 60, 61, 61, 62 |
| Today's | 50, 63, 83, 99, 100, and whole from then on |

Two proxies judged it a stall. The third took its backlog for full links, but one proxy's limit binds nobody.
Two other runs, with all threads, showed no difference: the share was near the whole by then, and stopping all proxies for 95% of 5 s made no queue stand.

## In the model

`FullLinksTest` has stalls of 1 to 9 s, hosts that are slow for up to 80 s, and stalls that recur. All five cases of single stalls and all five of recurring ones failed before; the share stayed near 51 to 54%. It is now whole within a minute.
The first fact alone passes every case but `andOneThatOutlastsItsQueue`. No stall lifts the limit of links that are really thin.

## Wrong guesses

- **That a try costs one epoch's share, and no time.** That held in the model. But a try begins just as the epoch before is sealed, and a full window is a second's queue on such links. Calls then time out, and holders are passed over.
- **That `ThinLinks` knows a link's rate.** A shaper lets a small call through at the speed of the line. So the ceiling was too high, and the try went ahead.
- **That a whole epoch needs no watching.** In the model, a try overshot to the whole load, where a queue sheds nothing, and fell 2.3 s further behind in each epoch.

## What is left

- A host that is slow just as the load leaps is still taken for thin links, since it carries more than ever before. `aSlowSpellInALeapIsOverWithinAMinute` is marked for that.
  The same goes for one that drains a stall's backlog at under half as much again as its load, or for over a second.
- **A leap on such thin links is late in both builds.** Its first epoch took 13 to 31 s with twelve feeds.
- **With four feeds, neither build shed at all.** Both were 51 s behind after two minutes, and lost reports; the run was ended there. We infer that four feeds can't keep a queue standing behind a window of 16 MB, since each has only a million rows without a receipt.
  A window and a queue that go by time, and not by bytes, are the thing to try. Until then, such links need `maxReports`.
- With `-Dseeds=40`, `RandomLeapsTest` fails seeds 29 and 36, with tallies of 4.2 and 3.2 s where it allows 3.5 and 3. The build before gives the same times, so they are core-16's leaps, and not this rule's.
  Those were the cases' numbers, which start at 1: the seeds are 28 and 35. Each now has a marked test.

**The cost.** A proxy keeps the last second's counts of rows, and logs a line for each shed epoch.
