# Charging each phone to its last sender

## The problem

Up to 0.6.0, the sealer saw only a source's totals, and guessed from them which run had replaced which. Four rounds of fixes each left a narrower case in which a dead feed's town read 0 and `complete: true`:
cover-43, cover-55, cover-63 and cover-64 were open. The guessing took 43 files, and its manual 25 percentages.

The phone tables can know what the sealer guessed. So each entry now holds its phone's last *sender*, in the 32 bits that held its source, and a phone that runs out is missing unless that sender vouches for the time.
[The manual](../docs/reference/coverage.md) has the rule.

## The options

The rule was first shaped as a Python model, on 165 named cases, and then run on fresh seeds. These figures are the model's.

| Option | Result |
|---|---|
| Patch the totals again | Not tried. Each earlier patch left a narrower case. |
| Count phones in and out, with no vouching | A dead feed's phones look like an airport's, which go at a steady rate too. |
| The last sender, less any one of twelve clauses | Each omission made some case worse. |
| The last sender | No open case read `true` while short. Of 36,802 short answers in 400 faulty lives, 9 read `true`, all under an hour's carry and at most 2.8% short. Of 66,577 healthy epochs, 243 were not `true`. |

## How it is built

- A scan is told the `Doubts`: the senders that did not vouch for the last decided epoch. They come from the last decision, so early scans can know them, and they are empty while all is well.
  The cost is that the tables hear a sender's word an epoch late. A phone that runs out is missing for one epoch whoever sent it, and the sealer decides whether that counts.
- A tally returns numbers for each sender, and tiles only for each *group* of a source's senders: running, watched, quiet, taken and replaced. Tiles for each sender would be the map times 1,024 partitions.
- `SenderJudge` follows one sender, `SourceJudge` one source, and `Shortfall` turns all of them into held-back patches. All of it runs off the loop.
- Until `upgrade finish`, a new sealer passes on 0.6.0's memory unread, and says `null`. Then each source's number becomes a closed sender.
  If the source was silent, or has fewer unnamed runs than that memory had, the sender is owed the phones that the source had.
- The ledger's counts of phones are held back. Three running sums are exact, as their like were before: the phones passed on, those excused, and the share that runs out. None says where anybody is.

## Where the model was wrong, or had nothing

The scenarios of 0.6.0 were the oracle. Each of these made one of them fail.

| The model, or my first port | What happened | Now |
|---|---|---|
| A sender vouches up to its newest row | A polled fleet of which 14% switched off read `false` between its rounds | It vouches through its usual pause too |
| A forgotten sender's phones need all others to vouch | After a deploy, a crash brought back the switched-off phones of earlier runs, with no excuse: 12 needless epochs in one life | Those that ran out before it was forgotten are off, and excuses are pooled by source |
| The usual share is excused for a lagging sender | A lag of 12 s kept 20% out and read `true`, since its own run-outs had become usual | Only a sender that lacks under 1% gives a sample |
| 2% of an area, with the holdback's noise | Losses of just over 2% read `true` in some epochs | A source that lacks over 1% is short wherever that shows |
| Under a long carry, the allowance grows with the handover | A successor that lacked 10% read `true` | Its source's number is checked after two minutes, by those heard lately, to 4% |
| After tables are lost, any new run of the name is the heir | Another town's feed stood in for a dead one | The ledger keeps the 128 fullest tiles. An heir is none if half of the sender's phones were in those that emptied. |
| Nameless rows count for their epoch | Three villages of them beside a city never showed | The tables sum them over a carry |
| A sender fills from its oldest row | A backlog with a hole, or half the phones, passed | `Backlog` checks its density and pauses against the live rows |
| Every sender that closes is waited for | Trying out a file would have needed `source retire` | A trial is forgotten, as in 0.6.0 |
| A closed run's lacking phones are `false` | Phones that switched off during a deploy read `false` for five minutes | `null`, as in 0.6.0 |
| A keyless partition shares once it has gained phones | A new topic's first pauses put it in doubt, and it settled late | It shares until three epochs show otherwise |
| An emptied town counts only after a pause of under five minutes, and growth makes up a source's number | A tester, a model, read that a successor could then lack a town, or 40% of one | A tile that lacks nine tenths always counts, and one that lacks 15% is not made up elsewhere |
| A mark's phone is missing | Yesterday's file gave a `coverage` of 0.89 for 1 | No number while marked phones are on top of the usual ones |

An area that cuts a tile was to go by its own count. The gateway has no count where it works out `complete`, so only patches that the area holds whole make up for a loss, which is stricter.
A tile that lacks under 2%, through no sender's fault, is taken to lack them evenly. Otherwise a steady 1% of phones with no fix would make every small area of a busy tile `false`.

## A number for areas that cut tiles

Most circles and polygons cut tiles. The tables first summed missing phones only by tile, so nothing said whether a loss was even within one.

| Option | Result |
|---|---|
| Give a number only if every placing of the missing is within 0.05 of it | An even loss gave 0 of 200 squares a number, where 0.6.0 gave all. On real processes its numbers were off by up to 0.13. |
| 0.6.0's rule: measure the loss in each sixteenth of a tile, and withhold the number if its deviation could put it off | `LossShapesTest` passes at 0.6.0's limits, and `PromisesIT`'s dead feed has no number that is off. Two crowds 200 m apart share their loss, which was cover-29. |
| The same, with four more counts a tile: one for each corner of all its sixteenths | **Chosen.** Any two spots of 200 m differ in one of the 20 counts, so cover-29 stays fixed. |
| Add the two deviations as squares, where the greater is taken now | One crowd had too few squares with a number, and no error fell |

A phone gets a spot only once it is marked, or missing with nobody to vouch, so a healthy scan does no more work. A cloak sends the counts of its 2,048 fullest tiles, as in 0.6.0, and 20 of them for 16.
The flag still goes by the worst placing. A tile with many phones that have no position, or that refills unevenly after shedding, has no such counts, and an area that cuts it gets no number.

## What the first full runs found

| It read | Cause | Now |
|---|---|---|
| `true`, 2.05% short, as a feed's first phones ran out | They were too few to show in a tile, and nobody had asked where the sender's phones were | A sender that pauses is located at once |
| A `coverage` of 0.977 for 0.926 | A new source's first two samples held all the phones that it had heard only once, and were the median | Five samples or fewer count for no more than the last |
| `true` for a recording's part that ended early | A closed recording vouched for ever | Only if none that ran beside it goes on, and it lost no rows |
| `true` for a town with swapped positions, over JSON | The check was in the CSV and Kafka readers | It is in the library. My first fix still sent the rows as outside, and the town read `true` while its phones came back. They are marks now. |
| `true` for a fifth of a town, after a crash | The successor's allowance was a share of the whole feed | Under a short carry, each of the 128 fullest tiles must have its number again too. Turnover leaves a tile's number as it was. |
| `true` and `false` by turns, for a town with 150 lapsed phones | That is about the holdback | A tile that has once shown is followed down to half of that |
| `false` for an hour after a minute's hole, under an hour's carry | The usual run-outs excused five minutes | They excuse the whole carry if under 1% of phones are so seldom heard that the hole could keep them out |
| `false` for good after a longer hole | Each chance pause was added to the hole, and renewed its doubt | Only losses that have led to no doubt yet add up |
| `null` after a deploy amid a fall of 1.9% a minute | The fall had not yet reached the usual share | The successor may lack what the fall of those heard lately explains |

For the minute's hole I first excused all but twice the phones that it could have kept out, whatever its length. After a hole of ten minutes that read `true` with 2.8% out:
the seldom heard were measured just when those that the hole had taken were due. The rate is now measured only while there is no doubt, and gives a yes or no.

## What it gains and costs

Eleven of the thirteen open cover bugs are fixed by the rule, and cover-54 by marks. `proxy.sources` went from 43 files and 6,074 lines to 36 and about 5,000.
The estimate had been 3,700 lines deleted for 1,200. The difference is in the table above, shedding and the upgrade, none of which the model had.

`HealthyLivesTest` deploys, restarts and rebalances one or two feeds of 4,000 to 9,000 phones, amid up to 1.9% turnover a minute, under the default holdback and a carry of 30 s to 10 minutes.
It counts the epochs that lack under 0.3% and are not `true`, in all or in a town. The same file was run on release 0.6.0.

| | Lives | With such epochs | `false` | `null` |
|---|---|---|---|---|
| 0.6.0 | 100 | 4 | 12 | 38 |
| This rule | 100 | 1 | 2 | 0 |

That life, 73, kills a run that is 20 s old, under a carry of 10 minutes. The hundred ran before the last two fixes, and seven failed. Only those seven were run again.
Seeds 0 to 11 and those seven were used to find faults, so they are no fair test.

`PatchStudy` gives what it did. It has no observer for the ground of a silent sender, which has draws of its own and shows only as a state, nor for a tile's spread.

Users lose these:

- There is no `coverage` after tables are lost, or under `min-phones`.
- A source that is filling, has fallen or has lost its tables affects every area, unless it has a declared one. No census says where it was.
- A killed feed that returns with too few phones is waited for until `source retire`, even if it is its source's only one.
- A crowd that switches off while a batch of over an epoch is due reads `false` for up to two epochs.
- A town that switches off twice within a few minutes reads `lapsed`, since a good report now takes a tenth off that mark, and not a quarter. With a quarter, a town that reported at random read `true` with 8% out.

cover-48 is not fixed: phones that opt out just before a pause count as lost in it, for three epochs.

## Each clause left out

`SenderJudge` was split into `Vouching`, `Filling`, `Succession` and `Turnover`. One run of 739 scenario tests noted in which of them each of 25 clauses changed a value.
Those tests were then run without that clause, for at most 150 s.

| Without it | Clauses |
|---|---|
| A test failed | A deserted town, and the wait for it; an emptied town; giving up on a closed run; a blind sender's allowance; an heir after an hour; a silent sender's shed phones; an outage as a sender begins; a recording's leap; and three reasons to give no number |
| None did, so one was written, which does | An heir that has a tenth of the phones; an heir of a named part |
| None did | A sparse part's silence (`tells`); the time that a long carry's handover took; no number for batches that are rarer than the carry |
| None did in 150 s, with tests left to run | The epoch of a catch-up; phones that the tables let go; 15% of a tile; a clear majority; a feed's first seconds; phones owed after an outage; a sender that nearly vouches; a pause's excuse |

I expected to delete several, and deleted none. The two that first seemed to hold nothing each held an ordinary case that had no test, so the last two rows are a list of tests to write.

`Backlog` once wanted a new source's whole backlog to have no unusual pause. It may now have any that a running feed may. A new Kafka group had settled for an hour on a real broker; this is the likely cause, but was shown only in virtual time.

## Where it stands

Every run of `PromisesIT`, the scenario tests and `RandomFeedsTest`'s 200 seeds pass. [The review](review-of-the-last-senders-rule.md) has the independent checks.

The short counts that still read `true` are [the losses that nobody can see](../docs/promises.md#losses-that-nobody-can-see). [A census of all towns](short-towns.md) has replaced the 128 fullest tiles.

**Less than 0.6.0 gave:** cover-67 and cover-71 are a needless `false`, and cover-72 a missing `coverage`. cover-48 and test-25's ground beside new ground are as they were.

**Not measured:** the judge's time and the ledger entry's size with 1,024 partitions.
