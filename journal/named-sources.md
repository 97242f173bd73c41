# Named sources, and when one is complete

## The problem

[The sixth design of coverage](coverage.md) promised each area's share to 0.02, always. It had 13 rows of known issues, and failed the README's test command now and then (0.6698 for 0.6916).
Ordinary use found more. A consumer that was closed for a deploy read as half the people at coverage 1. Phones that switched off lowered coverage. Phones that reported every few minutes read 3% of the truth at coverage 1.

It guessed what somebody could have said. A source was a random number for each run, so the proxies guessed which run succeeded which. They guessed from habits whether a feed was well. Each wrong guess got a threshold, and most thresholds bred a regression.
The journal also had pairs of runs with the same input and different truths, so no seventh design could keep that promise.

What partners need is less: **a short count never passes for a whole one.** That is a flag. How short is an estimate, and may be `null`.

## The design

A source has a name and parts, and [its feeds declare what they received](declarations.md). [feeds.md](../docs/reference/coverage.md#the-rules) has the rules.
`Judgement` applies them as a pure function of the ledger's last `SourceMemory` and the epoch's facts, since any proxy may seal. `Shortfall` and `CompletenessBuilder` turn the result into held-back sums on fixed patches.

The scan keeps nothing new for a phone. It lost the notices, the 9 bits that said for how long a late phone was on, and the five minutes of every phone that had gone. It keeps one phone in 16 for an hour after it runs out.
It counts each source's phones by tile once in five minutes. A healthy epoch stores no patch.

The rules were first written on paper, and attacked there by a second model, which also wrote [the checker](checking-complete.md). Then they were run. What follows is what did not survive.

## Rules that changed

**"Not silent for longer than `max-delay`" lets a quarter of a town out.** With phones every 10 s that come 1 to 7 s late, about 25% have, by arithmetic, run out after 24 s of silence. With phones every 20 s, a hole of 4 s leaves up to 20% out for an epoch.
The proxies can see both, so neither is an exception. Four ways were weighed; only the last was built.

| Option | Why not |
|---|---|
| Any hole makes the source incomplete | A feed that polls its phones every 20 s has nothing but holes. |
| Any hole in which 1% of the phones run out | The same feed is then incomplete whenever 1% switch off. |
| Keep each phone's interval, and ask whether it was due in the hole | Exact, but it costs bits in every entry, and means nothing for phones that report at random. |
| **An unusual hole, after which 1% of the part's phones run out** | "Unusual" is 1.5 times the median of the last five epochs, plus 0.6 s. That is a limit which follows the feed, against the plan. It only ever makes the rule stricter than `max-delay`, and a median forgets a rare silence. |

The cost: a real hole while over 1% of the phones switch off is incomplete for a carry, though it may have kept nobody out.

Holes go by the jump of the newest time, and not by a histogram of times. Stragglers fill a histogram's holes, which was cover-16. A backlog that comes in order makes no jump, so a feed that only lagged is complete once it has caught up.
The same measure at the epoch's end catches a feed that falls behind little by little, which no silence does.

**Deploys made holes that were not there**, twice, both found by the checker on real processes. A run's first rows come out of order, so its newest time jumps by seconds: the first 50 now make no hole. And a new run that first gets only late rows jumps when it gets the rest: while two runs hold a part, only a gap that both have counts.
The second also showed that a harmless hole inherited the phones of the fault before it, and kept the source incomplete for five more epochs.

**"99% were tallied" failed a feed that stood still for 2 s** across an epoch's end. Its last rows missed their epoch, were sent again, and were all counted. With 3% of the phones switching off in each epoch, the town was incomplete for three epochs.
A run now says how many of its rows are sent again, and those are taken off what was lost.

**Lost rows can keep out phones that never run out.** After a table is lost, the phones of shards that stay cut off are in no table. Two of 150 random fault runs read `true`, one with 63% of a town.
While a source is settling, each lost row now counts as a phone that ran out.

**`feed` saw two losses that it did not declare**, as a model found by using it: rows with latitude and longitude swapped, which were merely `outside`, and rows of wrong clocks, which `--from` and `--to` made unwanted. Half of a recording read `true`.
A replay also declared rows of another day before its first epoch or after its last. They now count in the epoch of their neighbours in the file.
The first form of both made a healthy file incomplete if it was shuffled, so they apply only where its rows are in time order.

**Refused rows are judged over the last carry, not by epoch.** Any epoch over 1% would hold a source back for a carry, which is an hour if the carry is. The window is in the proxies' memory, since it says where single rows were.
They are counted by tile as well as by square: 400 refused in one tile of a square of 100,000 would read as 0.4%.

**New phones are a failure of their own epoch only.** They are the evidence that the table is filling, so when they stop it is full.

**The sample has three windows: a minute, ten, and the hour** that was planned. A source that had been well for an hour would take half an hour to show that a tenth of its phones had gone seldom.
At first a whole absence counted in the window in which it ended. So 2% of the phones, back after 20 minutes, read as 12% out, and a healthy source was incomplete for 16 epochs. A window now counts no more phones as out than came back in it.
Absences that end in a fault, or just after it, are left out. Otherwise every outage would read as `carry-too-short`.

**A lag within `max-delay` hides the phones that have just switched on**: about 7% of a town, by arithmetic, at a lag of 24 s and a turnover of 3% an epoch. The scan counts the epochs that such phones missed, and over 2% is `delayed`.

**A source that was never complete is not always a stray.** One that has had 200 phones for five minutes enters the catalog. One whose phones all report in rounds, further apart than the carry, is waited for through its next round.
The first form of that also held on to any source with seldom phones. On real processes it kept every area incomplete for minutes after its feed had stopped, and `source retire` could not reach it.

**`max-delay` has to allow for the epoch.** A recording with 60 s epochs, and every row at its epoch's middle, was never complete.

**A source enters the catalog in the same ledger entry as its release.** With a proposal of its own, a `source retire` between the two would be undone.

**Shedding is no reason to keep phones that ran out.** At first every incomplete source kept them, for its places' stays. Under shedding they filled the tables, so the shedding did not end (`FullTablesTest`: 68% admitted, six epochs after the load had gone).

**Rows with no fix are judged by phone.** As refused rows, 1.5% of them at random kept a source incomplete for good, with every phone counted. A feed could have forgiven a phone's first such row, but a JSON request has no memory, and phones that report every 30 s run out on one.
So the row is sent, counts nobody, and marks its phone for as long as it would have stood. Marked phones that have run out are missing where they last were. With 5% of such rows at random, a real replay of 20,000 phones read `true` after its first carry.

**Three more faults showed when `RandomFeedsTest` got its 200 seeds back,** and its checks for a needless `null`.

| Seeds | What it read | Cause and fix |
|---|---|---|
| 143 | `true` with 20% out | A second silence hit the very phones that the first had kept out, so none ran out anew. An interruption now inherits those that are not back. |
| 132, 195 | Not `false` for one epoch, with 15% and 6% out | A lag had become the median before its phones ran out. The usual lag is now the least of five epochs. |
| 4, 11, 30, 37 and others | `null` for the whole service area | A second fault hid where a loss was, but not its size: that is now the state `unlocated`. And refused rows were called unexplained before their phones could have run out. |

## Where a loss is

The plan spread `1 - now / then` by the source's frozen shares. It is right for a whole source that dies, and wrong in three ways that the checker's city showed.

| Case | By shares | Truth |
|---|---|---|
| Half of the main source is dead. A town that it barely serves | 0.952 to 0.963 | 0.999 |
| A source is coming back, and 1 in 17 of its phones roams to another | 0.475 | 0.454 |
| One part is one town | The same share in every town | 0 there, and 1 elsewhere |

- The tables already keep a failing source's silent phones, for their stays. So for the first three minutes, and later if the loss is clearly uneven, it lies where they last were, less an even share for those that switched off.
- The scan counts phones that move between sources, and they are not missing. So a takeover by another name reads `complete: false` with a coverage near 1.
- Phones too few to show in their tile were shared out by the people there, which put a thin rural loss into the nearest town. A tile's own noisy count now corrects that guess.

With these, the worst error of an even loss in that run was 0.014. Shares remain for long outages, where crowds move, and for lost tables.

As shedding eases, `now / then` says nothing, since the load has usually changed too. The phones that no epoch of the last carry shed are a fair sample, and give the share that is back. Where that sample's deviation is over 0.01, coverage is `null`.

On real processes, with one of two consumers closed for 70 s in a city of 200,000 phones, the whole area read 0.4997 to 0.4999 with 0.4998 of its phones, and the centre 0.498 to 0.500. It read 1 before.
With 4 million phones, of which 6% switched off in each epoch for 100 s, all of 300 areas read 1 throughout.

## Privacy

Every limit is held to a noisy count, since a flag that turned on an exact one would show a phone as well as the count. So a loss of under about 100 phones passes, unless it is over half.

A phone is in a tile, a square and a district, so each has √3 times a cell's deviation. The first try kept the cell's mean of 80, to show small losses. A draw is then clipped at 0 once in a thousand, and a number with nobody held back can prove that one more phone is there.
The mean is now scaled too, and a patch shows from about 160 phones.

`PatchObserver` has its own phones at a lonely address, and makes every epoch list the address's three patches. That is the most looks that any number gets: shares and the places of missing phones have the same noise, and are stored only in an outage.

`./study PatchStudy` gives the share of real stays that it is sure of, and in brackets its mean log odds. With the default holdback and 400 trials, it was sure of none from the cells, the patches' counted or missing phones, or cells and patches together.

At a tenth of the holdback it was at first sure of 60 to 70% from the patches, and of none from the cells. There were two causes. Patches were not rounded, where cells release whole groups of k.
And the observer always had 600 phones, which left the cells far from a multiple of k. Patches now keep whole groups too, which raises their deviation from 26 to 26.6, and the observer has 600 to 619. In 200 trials:

| Read from | Holdback | 5 minutes | An hour | 8 hours |
|---|---|---|---|---|
| The cells | 1 | 0 (0.08) | 0 (0.17) | 0 (0.17) |
| The patches' counted phones | 1 | 0 (0.05) | 0 (0.04) | 0 (0.04) |
| The cells | 0.1 | 12.5% (0.81) | 25% (2.08) | 37% (4.04) |
| The patches' counted phones | 0.1 | 6.5% (0.62) | 20% (1.26) | 33% (2.16) |

The other two views were not run again. Lapsed phones and a tile's spread have the same noise, but no observer of their own.

Not covered: a source with a handful of phones shows by `complete` whether it is sending. One phone that sends ten times as many bad rows as others counts as ten refused phones, and is hidden that much less.

## What it costs

- `proxy.sources` has about 2,900 lines, and 3,500 were deleted from the proxy. The plan was for 800 new ones. Most of the difference is holes, unnamed runs and placing a loss.
- An unnamed run that closes beside a newer one comes back as a missing part if the source loses 1% of its phones in the next carry. With a long carry, an evening's decline will do that. Named parts have no such rule.
- A real hole, with a carry of an hour, keeps its source incomplete for the hour. Bounding it by the rows that the hole held helps little: with phones every two minutes, 1% is 1.2 s.
- The arc of shed phones turns by 9% in an hour, so with such a carry the phones that were "never shed" are no fair sample.
- The least admitted share came from the ledger's last 128 decisions, too few for five minutes of 2 s epochs. `SourceMemory` now keeps it.
- [cover-26](bug-cover-26-a-small-town-of-seldom-phones.md) and [cover-27](bug-cover-27-a-tiny-seldom-source.md) were fixed later, by remembering all phones that run out, and not only the sample.

## The tests

The old tests held `coverage` to 0.02 or `null`. Their scenarios are now in `proxy.sources`, where every epoch of every test is held to two things, in each town and in all: what is not incomplete lacks at most 2%, and a coverage that is given is within 0.02.
`UnseenLossesTest` plays the exceptions twice, and checks that the feeds got the same reports.
