# How an epoch knew what it lacked, up to 0.4.0

[Named sources](named-sources.md) replaced this design. Its code and tests are in release 0.4.0.

## The problem

An epoch is decided for ever, even if some reports never reached the sealer. Its `coverage` is then all that tells a partner that
the count is short. Too high, it gives wrong answers; too low, it costs answers, since the CAMARA APIs have no field for it and
must say "no data".

## Three tries at inferring it from the proxies

| Rule | What broke it |
|---|---|
| A shard is whole unless both holders are lost, or a feed's sequence of parcels has a hole. | A missing tail leaves no hole. With every node paused through an epoch's end, 47% of its reports were refused, and coverage was 1. |
| Also doubt a holder that stood still, or had no room. | Two proxies, cut off together but in reach of the feed, gave receipts for 41% of the reports. The others took them for dead, and coverage was 1. |
| Also doubt the shards of two proxies that have been unheard all epoch. | In the epoch in which the split began they had been heard: 0.90, with 75% counted. And two proxies that were merely down gave 0.6 with nothing lost. |

A variant of the last doubted only the shards that reached nobody else. A thousand reports from a second feed filled every shard.

Each patch answered one fault run, and the next run found another. The reason is that three proxies can't tell a dead pair from a
cut-off pair by any rule: what they see is the same. Only the feed knows what it sent.

## Ask the feed

We had thought of an end-of-epoch marker at the start, and dropped it because one small feed that died would void every shard of the
city's epoch. That objection was to measuring by whole shards, not to the marker. Measured in reports, a feed weighs what it sends.

So each feed tells every proxy one number an epoch, in the call that already moved the feed clock, and coverage is a division.
Holes, the pairs of holders and the three special cases went. The manifest still stores 128ths, which keeps its format, and tells
storage no more about the withheld than it did.

- **A count for each shard**, so that "whole shards" could stay, would have made a lost last second read as coverage 0.
- **Stragglers.** Counting every report that a feed is given would put coverage under 1 in every epoch of a real network, where a few always
  come too late. A report counts if it came before its epoch's end, or got a receipt.
- **JSON requests** give no docket. They live inside a proxy, so on the far side of a split nobody would hear it. They are taken to be
  spread evenly over the proxies. Scaling up what arrived had no bound at first: with every proxy in doubt, one JSON report gave a whole
  city coverage 0, and fault seeds 7011 and 7013 failed. It is now scaled up only for a minority, and otherwise discounted.

## A feed that dies

A feed has a random name for each run, so one that restarts looks like a death and a birth. Remembering the dead for a fixed time
would halve coverage after each crash. Forgetting at once would show a district with no feed as empty. So a silent feed is remembered
until the total is back, by half of its size. Only jumps count: a review showed that with 20 feeds, a morning's growth of 2%
would pass for a successor. The limit of an hour is for a feed that was killed for good. Most
proxies must miss a feed, or one that slept through its closing would count it dead.

## A feed that is held up

We first believed every docket. But `send` waits while a million reports lack a receipt, which is 2.5 s of a full city. Stalled
proxies then keep the rest of the epoch out of the feed, and its docket is true to the little that got in. A review found this; our tests,
at 100 reports a second, never filled a feed. An epoch in which the feed had no room, or stood still, is now taken to be as large as the
one before.

## What the simulation found

`CoverageTest` compares each epoch's coverage with the share that storage got. Its seed 104 restarted four proxies, which sealed an
epoch 200 ms later from the one row that had reached them: coverage 1, before any docket came. A sealer now waits until most proxies
have been up for 2.5 s. Then 3,000 seeds passed.

## Version 2: ask the phones

Counting reports failed on real traffic. With late and lost reports a feed's count is true while the crowd is 39% short. Under overload it read 0.91 when 68% got through.
It could not see a JSON client that was turned away. And one national figure hides a small city whose feed is dead.

Once holders keep [each phone's last report](phone-tables.md), the question becomes which phones are absent, and why. The rules for guessing a dead feed's size and its
successor went: a phone that reports through another feed is simply no longer absent. What a feed says it sent is still used, but only to tell whether it is failing,
and to bound phones that nobody has heard of yet.

| Question | Options | Choice |
|---|---|---|
| A scan must be the same on two holders, but only the sealer learns which feeds fell short, and only after the scan. | Have feeds give counts for each shard; or judge after the scan. | A scan counts absent phones by source and district, and keeps them for one epoch. The next scan is told which sources failed, and drops the others' phones. Feeds' messages stay small. |
| A shard that loses both holders forgets a dead feed's phones. | Copy the counts to every proxy; or use the other shards. | Shards are samples by keyed hash, so the oldest tables stand for all. Without this, a split gave 0.754 for a true 0.717 in `CoverageTest`. |
| The phones that such a shard carried. | | Its shortfall from the last epoch. We first charged it for one epoch. `chaos` then showed coverage 1 with 14% and 2.4% still absent, since rough phones take several epochs to come back. It is now carried on, at most half of it from each epoch to the next, so that a real fall can't hold it. |
| Every proxy loses its disk, and so the last epoch's shards. `chaos` showed coverage 1 for a true 0.939. | Make gaps until the carry has passed; add up storage's blocks; or keep the total in the manifest. | In the manifest, which the proxies fetch anyway. Gaps pass it on. The shortfall is taken over all shards at once, since each shard's own would be biased by chance. It was first charged only within `carry`; after a longer stop, `chaos` then showed coverage 1 for a district with 6% counted, so it is charged for an hour when no table is left. Where those phones were is lost with the tables, so every area gets the same share. |
| A small area at a district's edge. | Weigh districts by tiles, by area, by the area's own count in each, or by listed crowds. | By tiles, a 2 km circle read 0.135 for a true 0.065. By area, `chaos` found 0.31 for a true 0.075: a sliver of a live district weighed as if its distant crowd were spread over it. The area's own count is 0 where all are missing, and storage would have to sum by district. So an epoch with missing phones lists its fullest tiles' totals, as weights. Listing each tile's present and missing apart would have hidden the smaller of the two under the holdback: 60 present of 1,060 read as 0. With tiles alone, the thin rest of the live district still gave 0.119 for 0.076, so the other phones are listed by squares of 4 × 4 tiles. The ratio stays the district's, and a loss in one corner of a district is still spread over all of it. |

## Stop guessing

The second and third rows' estimates, and the shortfall from the headcount, each broke the 0.02 in some area. They are gone: where the tables lack phones, coverage is unknown.
[cover-3](bug-cover-3-coverage-guessed-after-restarts.md) has that design, [cover-1](bug-cover-1-a-returning-source-reads-whole.md) how long a source is failing, and
[cover-4](bug-cover-4-a-loss-spread-over-its-district.md) the loss in a district's corner.
