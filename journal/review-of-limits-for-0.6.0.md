# The limits that were proposed for 0.6.0

Something is a limit only if two worlds give the same input, or a real attempt has failed. The reviewer, a model, wrote none of the code.
It read the arguments and their tests. It repeated no measurement, and tried none of the fixes that it names.

The same input forbids an answer that is right in only one world. It does not excuse a leak that one refusal would prevent, or a `false` that never ends.

## Agreed

| Bug | Part | Why |
|---|---|---|
| [feed-6](bug-feed-6-cut-input-closes-epochs.md) | All | Its two commands write the same bytes; that was run. Refusing both would refuse every plain CSV. |
| [feed-2](bug-feed-2-few-phones-move-time.md) | A sorted pipe that pauses among its slow clocks starts time there | Up to the pause it is a small town's true recording. No good row is lost. |
| [leak-8](bug-leak-8-two-cloaks-of-one-epoch.md) | Too early a `reopen`, with every note gone | Two tests give the same disks and command, and need opposite results. The cluster has already refused and asked. |
| [leak-16](bug-leak-16-a-daily-habit.md) | All | Noise that repeats did not hide a five-day habit, and twice the holdback only delays the proof. Each figure rests on just 32 habits. |
| [leak-17](bug-leak-17-two-stolen-proxy-keys.md) | A feed that never heard of the theft | It sees what it sees with one dead proxy, and must then go on. |
| [leak-24](bug-leak-24-a-crowd-on-excluded-ground.md) | All | Four coarser numbers were measured. With none stated, the crowd is still noticed 86% of the time. |
| [leak-26](bug-leak-26-spellings-make-a-second-phone.md) | `007` and `7` | The rows are the same, and merging is the side that keeps k. |
| | A national number with no `--country` | It could be any country's. Taking off every code merges real subscribers. |
| [leak-27](bug-leak-27-a-restore-undoes-privacy-records.md) | A record that is in no reachable copy | The cluster's input is as if it had never been made. |
| | A late disk with a retired key's catalog | A thief can make the same bytes. |
| | A removed storage server that is still needed | Taking it out was tried, and stopped the cluster. Storage is not trusted, and the check fails meanwhile. |
| [leak-30](bug-leak-30-a-region-of-under-k-phones.md) | All | The same fixes can be true. The attempt only raised the crowd that it takes. |
| [leak-31](bug-leak-31-repeated-visits-add-up.md) | Repeated visits and drives | Three attempts were measured. The one that met the target blanks small places, and by reasoning only raises the visits that it takes. |
| [ops-46](bug-ops-46-healthy-beside-an-unseen-fault.md) | The time to notice a slow proxy or a thin link | One late tally is what a pause gives. The times are simulated. |
| [ops-47](bug-ops-47-upgrades-changed-places-answers.md) | All | Those windows have had two answers, and no third can equal both. |
| [cover-43](bug-cover-43-small-losses-read-complete.md) | A next run that lacks phones, and first reports in a brief hole | `UnseenLossesTest` has their twins. |
| | Under about 100 phones of a source | The input may differ, but a flag for so few would tell storage what the holdback hides. |
| [est-67](bug-est-67-other-ranges-that-miss.md) | Where phones that never had a position are | Their rows are the same wherever they are, and `max` holds them all. |
| | A first fill or an undeclared match, before anyone comes | The past is that of a day on which nobody comes. Its other ranges that miss are still bugs. |

Two of these need more:

- **ops-47 is described too narrowly.** `Corrections` also changes the `count`, `min`, `peak` and ranges of drawn circles, and not only of named places.
- **leak-30 can be made rarer.** The attempt took the census from four such regions to none. It might cost less if it applied only to a cell whose fixes lie mostly along an edge.

## Not agreed

| Bug | Part | Why | Worth trying |
|---|---|---|---|
| [cover-48](bug-cover-48-healthy-feeds-read-incomplete.md) | Over 1% switch off during a deploy | That is ordinary use, and reads `false` until someone acts. The same doubt with no deploy reads `null`, and then `true`. Fading lost only on paper. | After a clean close beside a new run, say `null` while the debt fades. Keep `false` for a run that was killed. |
| cover-43 | A new source that dies | Its twin removes phones, and kills no feed. A run that dies differs from one that closes. | Apply the young run's rule of 200 phones to a young source. |
| | 160 phones in each tile; a small feed under a long carry; a feed that another town's follows | None has a twin or an attempt. Many tiles add up, and another town's reports are other input. | Judge by the sum over a source's tiles. Keep a stopped run expected while its own tiles stay empty. |
| leak-8 | Disks of 0.4.0 that are put back | A first upgrade is the same input, but one refusal serves both. Now the promise breaks though nobody was asked. | Ask for `reopen` at any cold start with no note, as for newer disks. |
| leak-17 | A feed that had heard, and restarts | It had other input, and forgot it. Saving lost only on paper. | Save only the revoked names. They only grow, so they outrank no restored list. |
| leak-26 | Two spellings under an older key | The feed can tell that they are one phone. The clash of two tests follows from hashing each name with no memory. | Once a feed has seen both spellings, send one hash for both. A network with one spelling keeps its hashes. |
| | A kept hash that misses its opt-out | A hash can't be turned back, but a list can be hashed forward. That fails only for free text, such as a `sip:` host. | List each number's few other dialling forms too. |
| leak-27 | An exclusion that comes back before version 6 | The cluster knows of it, and counts its ground for up to five minutes. | Have the leader decide those epochs as gaps, which version 5 can store. |
| | A removed proxy that may be needed | The cluster knows that too, and a proxy sees exact positions. | Let it vote, but refuse reports until it is out. |
| leak-31 | One stay of a dozing phone | Twice the holdback took it from 30% to 1%. The ration was tried only for vehicles and waking phones together, and its large errors were in streets. | Measure each alone, and a holdback of 1.5. A ration must not bring [est-19](bug-est-19-the-ration-drops-phones-that-doze.md) back. |
| ops-46 | A link's proof that is a minute old | The check could measure again. No wrong pass has been shown. | Renew the proof in `--check`, as it now scrubs. |
| [core-8](bug-core-8-full-disk-never-expires.md) | The feed clock | Nothing was tried, and the proxies know the feed's time and the retention. | Apply a shorter retention at once, from the newest decided epoch, by the call that writes nothing. Gaps would cost a replay its rows. |
| [feed-48](bug-feed-48-a-false-offset-hides-later-batches.md) | A slightly false offset | The input is the same only on a compacted or transactional topic. | Read `cleanup.policy` where that is allowed, and probe the gap with `read_uncommitted`. Check a first batch against the committed offset. |

## The changed promises and checks

A second reviewer, also a model that wrote none of the code, read these against 0.5.0. It ran nothing.

| Change | Verdict |
|---|---|
| `null` after a sudden fall; P7's wording; no coverage owed on newly served ground | Weaker, as the fixes required. P3 does not yet state the last. |
| `CompletenessCheck` waives that coverage for whole tiles | **Looser, and not required.** It should waive it only for areas that touch the ground. This is part of test-25. |
| `ManifestPartCheck` accepts the lag of expiry | As strict for privacy. No rule checks its value. |
| A successor with 85% or 75%; ground "last noted"; a brief run that is killed | Weaker, and not required. They are now [cover-56](bug-cover-56-losses-that-the-promises-do-not-excuse.md). |
| The range's one exception became "some areas" | Weaker. Those areas are the open bugs est-67 and est-70. |
| A new source that dies; another town's successor; 160 phones in each tile | Bugs, in cover-43 |
| The new lines of `limits.md`, on clocks, pipes, outlines and `blur` | Limits. The missed ranges of est-70 are still a bug. |

## What was left at commit 00afba59

A third reviewer, a model that wrote none of the code, read the journal as it then stood. It ran nothing, and its ideas are untried. `promises.md` and `limits.md` had not changed since commit 01f42df4.

| Bug | Part | A limit? | Why | Worth trying |
|---|---|---|---|---|
| [ops-48](bug-ops-48-no-answers-after-a-rotation.md) | Epochs after the last that the operator saw | Yes | A thief's epoch has the same bytes. Two attempts failed. | |
| | Earlier windows | **No** | The twin does not cover them, and they are nearly all of history. | Answer up to the operator's manifest, while not ready. |
| [core-59](bug-core-59-an-older-report-after-lost-tables.md) | All | Yes | A backlog is the same input, and P5 forbids the record that would tell. P3 still says "by its newest report", always. | |
| [feed-48](bug-feed-48-a-false-offset-hides-later-batches.md) | Compacted or transactional topics | **No** | Only the library's view is the same. The batches' headers overlap, and nothing was tried. A batch that moves wholly within a true gap is a limit. | Fetch the headers around a gap. Or probe it with `read_uncommitted`, allowing for markers. |
| [feed-2](bug-feed-2-few-phones-move-time.md) | A fleet beyond the crowd's sudden start or end | Yes | The file is the same with right or wrong clocks. The tenth is a choice: under it true rows can be refused unasked, though `feed` says how many. | |
| [ops-42](bug-ops-42-recovery-drops-the-newest-log.md) | A proxy that is silent for a minute | Yes | So is a dead one, beside which the released command must end. | |
| | Most of a log's voters are revoked | **No** | An honest survivor's log is other input than none. Nothing was tried. | Copy it to the newest catalog's voters, as for a listener. |
| [ops-13](bug-ops-13-waiting-after-a-lost-ledger.md) | Before version 6; too few notices after lost disks | Yes | The two pasts are one input, and waiting is safe in both. | |
| | Rival manifests; a lost catalog | **No** | Neither has a twin or an attempt. The wait is safe, and rare. | Order the rivals by ballots. Store the catalog before preparing. |
| [leak-25](bug-leak-25-a-line-that-matches-nobody.md) | A footer, or two joined numbers, with the very shape of a name | Yes | The list's bytes are those of a true name. | |
| [leak-26](bug-leak-26-spellings-make-a-second-phone.md) | Under an older key: two feeds' spellings, or another process's hash of a wrapped name | Yes | A feed can't see its neighbour's spelling, and a host is free text. `cert rotate` ends both. | |
| | Two JSON requests to one proxy; more phones than a feed remembers | **No** | That process saw both spellings, and forgot one. | Keep the first hashes across a proxy's requests. Refuse unusual spellings once the memory is full. |
| [leak-17](bug-leak-17-two-stolen-proxy-keys.md) | A feed that never heard | Yes | As above. One that can't write its folder is warned, and then has that input too. | |
| [leak-31](bug-leak-31-repeated-visits-add-up.md) | Repeated visits and drives | Yes | As above | |
| | One stay of a dozing phone | **No** | No new attempt was recorded. | As above |
| [est-67](bug-est-67-other-ranges-that-miss.md) | Phones with no position; a first fill or undeclared match | Yes | As above | |
| | Other forecasts, and one named place | **No** | They were not traced or tried. | Widen a range by its own area's past misses. |
| est-70 | Whatever still misses | **No** | A fix had landed, but no remainder had yet been measured or argued. | Repeat the tester's 3,000 phones on a real cluster. |

The open parts of ops-42 and ops-13 had no marked test.

## What was left at commit edca47bc

A fourth reviewer, a model that wrote none of the product's code, judged each remainder on its own. It repeated none of their measurements, and its ideas are untried.

| Bug | Part | A limit? | Why | Worth trying |
|---|---|---|---|---|
| [leak-26](bug-leak-26-spellings-make-a-second-phone.md) | Under an older key, two feeds' spellings; another process's hash of a name with a host | Yes | As above | |
| | Two JSON requests to one proxy; more phones than a feed remembers | **No** | That process saw both spellings, and nothing has been tried since the last review. | As above |
| | With no `--country`, two phones towards k; `007` and `7` | Yes | As above | |
| | With no `--country`, another process's hash with the code, under a list without it | **No** | The codes are few, so the list can be hashed forward. | List each such number under every code in which it is possible. |
| | An IMEI's forms are two phones | **No** | They could be two IMSIs, but so could `007` and `7` be two phones. Merging keeps k, and opt-outs already merge them. | Under a new key, send the hash that `SignallingForms` gives. |
| [leak-31](bug-leak-31-repeated-visits-add-up.md) | Repeated visits and drives | Yes | As above | |
| | One stay of a dozing phone | Yes | Each attempt that was asked for was measured. Those that reach 15% lose people or blank small places, though that cost of the last was only reasoned. | |
| [est-67](bug-est-67-other-ranges-that-miss.md) | Phones with no position; a crowd that has yet to come | Yes | As above, and three more attempts at the second fell short. | |
| | The width of quiet squares, for people present | Yes | Two attempts to narrow it lost lone crowds. | |
| | Their width for visits | **No** | No attempt to narrow that is recorded. | Widen downwards only as far as the area cuts its regions. |
| | Quiet squares of 500 m and 2 km | **No** | Nothing was tried, and six squares show no rate. | Run more seeds, and then give people present the quiet term of visits. |
| | One named place in 60 | **No** | It was not traced. | Trace that place on seed 1301. |
| [est-70](bug-est-70-a-crowd-between-two-wide-cells.md) | Under 200 positions in each square | **No** | The proxies see thousands at one cell's point. Only the size of a square hides them. Under 200 in a whole district would be a limit. | Sum thin squares by district, as `ThinTiles` sums tiles. |
| | Positions that lie evenly over a GPS town | **No** | Only the stored sums are the same. A phone that falls back has fine fixes too, and the crowd's have none. The failed attempt went by velocity. | Sum the phones that have had no fine fix. |
| [core-16](bug-core-16-four-failures-not-shown-again.md) | A bit that flips just after it was read | Yes | No read can see it. | |
| | A cold start; a leap from few phones; a rise within the pace | **No** | Two attempts failed, but the journal names a fix that was not built, and the loads are different input. | Time the open epoch's early scans, and shed by that. |
| | A leap's late first epoch; 100 million phones | **No** | The first was not traced. The second was not run with enough cores. | Log that epoch's scans. Even out a returning proxy's tallies. |
| | Five starved proxies | **No** | Nothing was tried against their idle cost. It is beyond the fault budget, so P2 allows it. | Slow the heartbeats when all are starved. |
| | A load that begins with a cold gateway | **No** | Nothing was tried. | Rehearse on made-up blocks. |

### The lines that `limits.md` gained since 0.5.0

| Line | A limit? | Why |
|---|---|---|
| Nearly all phones share one wrong clock | Yes | Over 98% that are fast are, byte for byte, under 2% that are slow. |
| True rows before or after the crowd | Yes, but it was understated | They can be a tenth of the rows, where the line said about 2%. |
| A sorted pipe that pauses among slow clocks | Yes | As above |
| A venue within one region, and the middle of a crowd | Yes | Five rules for the value were measured, and what mends one spoils the other. The range holds both only nine times in ten. |
| Standing together "within the stated `blur`" | **No** | Where phones are in a cell is a limit. But these words excuse est-70, in which the stated `blur` is too small or absent. |
| A region of under k phones, and the crowd that makes one | Yes | The same fixes can be true, and two attempts failed. They measured that crowd as 380 and as 300. |

### The checker's excuses for lapsed phones and those with no fix

Commit a5129d71 added these. None of them lets a short count pass for a whole one.

| Excuse | Does it follow from the promises? | Now |
|---|---|---|
| No `true` is demanded where phones may have lapsed | In part. It took any phone that had ever been out for lapsed, for good. So a town that was off once could later switch off and read `false`. | A phone is expected for four times its silence, as in the proxies. `thoseThatSwitchOffLongAfterReturningHaveNot` failed before. |
| No `coverage` is demanded there | **No.** `coverage.md` gives `null`, but P3 promises a number. | The same bound. The two pages still differ, which is part of [test-28](bug-test-28-the-manual-contradicts-itself.md). |
| No `true` is demanded where phones may have no fix | **No.** About 40 of them excused an area of any size. Only the fault `no-fix` has such rows. | They must perhaps be 2% of their source, or of the area. `aFewPhonesWithNoFixExcuseNoFalseInALargeArea` failed before. |

Lapsed phones anywhere are still taken to be in each area, and the excuse needs about 60.
Counted from `RoughPhones` alone, the default load has at most 10, also after a tenth switch off. So it hides nothing there.
At `--full-size` there are about 300, which excuse areas of up to 10,000 phones. Counting them by tile would end that.

With both tighter rules, `chaos --seed 3 --once-each --faults no-fix,lapse --epoch 5s --no-unruly-feeds` found P3 kept. It ran on one core, and failed on P2 in an epoch before the first fault.

### The three mends of the last review

| Test | Verdict |
|---|---|
| `RunsTest` | As strict as the promise. It runs both the kill and the close, and exempts only epochs that say `null`. |
| `ExpectedFeedsTest` | The same. No short count may be `true` for 330 s. |
| The record's `check_epochs.py` | It now excuses only that feed's areas, until another fault. It still let `null` pass when the new run lacked 40% or more, where `false` is promised; that is mended. |

That last check also erred the other way: its rule C21 reported the promised `null` with no `coverage`.
