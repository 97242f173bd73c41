# A review of the last sender's rule

I am a model that didn't write [the change](last-sender.md). I compared a824837d with release 0.6.0 (945f37c3): its promises, its tests, and its answers on real processes.

**The new pages promise less than the old, and about thirty tests are looser.** Most of that is `coverage`'s number, or a needless `false`. In four cases on real processes a short count read `true`.
The review took twenty minutes on a starved machine, so it is far from a full attempt.

[A second review](second-review-of-the-last-senders-rule.md) says what became of each of these.

## Where the promises are less

Each line compares `docs/promises.md` and `docs/coverage.md` with 0.6.0's.

### `true` while short

| | 0.6.0 | Now |
|---|---|---|
| What P3 covers | Over 2% of an area kept out | Over 2% *beyond those that usually switch off*, and only if no sender vouches. The usual share is excused for up to five minutes. |
| A killed run's successor, beside other feeds | `null` for five minutes if it lacks 1% up to 2% a minute, then `true`. It needs all the towns. | `true` if it lacks 2% and 2% a minute. No `null` and no towns are stated. |
| The smallest loss that shows | 100 phones of a source, or half of it; 160 in one place | 160. Nothing is said of a source under 160 phones. |
| Idle phones whose rows are late | `false` from 1% of an area | From 2% |
| A part with over 1% of late or refused rows | `false` | `false` only once phones are out. No count is short by this. |
| Swapped latitude and longitude | A fault | Not stated |
| A pause under a long carry | Four stated times after which it clears | Not stated. Rule 1 says a carry for every pause, which is longer than the code holds. |

Rule 5 says that a sender is kept if a town has emptied. The code drops that after a pause of five minutes. Neither that nor any other case [below](#on-real-processes) is listed in "Losses that nobody can see".

### `true` when healthy

| | 0.6.0 | Now |
|---|---|---|
| Over 1% switch off during a deploy | `null` only with no `--part` | `null` with one too. If the old run was killed, `false` until `source retire`, which P3 does not say. |
| A source's only feed restarts with fewer phones | `true` after a carry | `false` until `source retire`. The journal says so, and P3 does not. |
| A crowd goes while a batch is due | `true` | `false` |
| A new, fallen or blinded source | Affects the ground where it was | Affects every area, unless one is declared |
| A trial run of under 200 phones that closes within a carry | Forgotten | Forgotten only if it lasted an epoch, or the holdback hides it |
| An upgrade | Unaffected | `null` until `upgrade finish` |

### `coverage`

- It was right to 0.02, with a number, for any area of 8,000 phones inside an even loss. Now that holds only for whole tiles. Most circles and polygons cut tiles, so most users' areas lose their number in a partial loss.
- There is none after tables are lost, under `min-phones`, or while any source with no declared area settles.
- `coverage.md` adds "a surge's, old copies, or long switched off", with no figures. 0.6.0 stated 15 minutes.

### Where they are more

Two runs of one part are now told apart. A killed run's successor may lack 4% under a long carry, and not 5%. A source's only feed can no longer come back with any number of phones.

## The tests

The marked tests of cover-26, -29, -36, -43, -53, -54, -55, -63, -64, -65 and -66, and test-25's `FullVisitorsTest`, lost their marks and nothing else. cover-48 and two of test-25's keep theirs.
feed-53's test is replaced by `SilencesTest` and four cases of `SourcesIT`, which are as strict and try more orders. Its spell is nine epochs long where the old one's was one, but one bad row keeps nobody out.
feed-48's test asks for the same 50 records, now as a gap. `RecordingsTest`'s and `CarryTest`'s holes have new workloads that really leave phones out, which is fair.
`FeedEndingsTest` and `VerdictTest` follow core-52's new order of verdicts, and are as strict.

"Design" says whether the design that preceded the change gives the reason.

| Test | How it is looser | Design |
|---|---|---|
| `SmallSignsTest.idlePhonesWhoseRowsAreAllLateAreMissed` | The town grew from 100 phones to 300. **0.6.0 caught the 100.** | No |
| `YoungFeedsTest.aTrialThatClosesIsForgotten` | The further run shrank from 120 phones to 6 | Partly: it names trials of 160 or more |
| `LossShapesTest`, seven tests | Of 200 squares, over 20, 45, 50 or all 200 had a number. Now over 0 or 5, or none need. The error may be 0.05, and was 0.02 with one miss at most. | Only for small areas. These squares are up to 8 km wide. |
| `SwitchedOffPhonesTest.evenIfATownThatWasOffBeforeSwitchesOffAgain` | The town is on for 300 s, and not 120 s | Yes: `lapsed` fades by a tenth |
| `SwitchedOffPhonesTest`, with late batches | Two epochs may be `false` | No, but P3 says it |
| `ExpectedFeedsTest`, two deploys | One epoch may be `null` | No, but P3 says it |
| `RunsTest.phonesThatSwitchedOffWhileTheirFeedWasRestarted…` | Expects `false` until retired, and not `true` after a carry | Yes |
| `RunsTest`, a feed that is run every 15 s and turns late | `coverage` 0 became any `false` | No |
| `RunsTest.aMirrorFails…` | A mirror that is two hours late no longer fails. Nobody is kept out. | Yes |
| `SuccessorsTest.phonesThatSwitchOffDuringADeploy…` | 3% read `true`, and not `null` | Yes |
| `BadRowsTest`, three tests | No number is demanded for nameless rows, or under `min-phones` | Yes for `min-phones`. It gives nameless rows a number. |
| `BadRowsTest`, the west beside a spoiled east | No longer demands that the west's source fails no rule | No |
| `BadRowsTest`, `EvidenceTest` twice, `RandomFeedsTest` | They declare the east's area, so they no longer test the default | Yes |
| `RandomFeedsTest` | Two more kinds of epoch are excused: after lost tables or a relapse, and churn under a lag | Only lost tables |
| `RandomLivesTest` | Seeds 18, 26 and 29 had no mark. Each is now excused one demand, in all its epochs, as cover-67. For two that is the right number, though the mark speaks only of a needless `false`. | No |
| `OldLossesTest.phonesThatEnterADeadFeedsGround…` | No number is demanded | No |
| `OldLossesTest`'s first, `ProxyFaultsTest` twice, `RecordingsTest`'s last, `LossShapesTest` | No number after lost tables, and the sound town is `false` too | Yes |
| `LostReportsTest.oneReportOfSuchAClient…` | It now leaves out the one epoch that it checked | Yes, but it no longer tests its subject |
| `AfterASurgeTest`, `LocalSurgeTest` | Two epochs may be `null` | Yes: brief phones are evicted |
| `ShedBadRowsTest` | No number is demanded | No. It has no shedding. |
| `UpgradesTest` | No number, and no `true` for the sound town. It gained real decisions of 0.6.0. | Yes |
| `RealBrokerIT.aSlightlyFalseOffset…` | It demanded that 4 lost records were declared. It now demands that none are skipped. | Yes: they are a gap |
| `SkippingTest` | A batch that is off by one may lose a record with no word | Yes: a commit marker's gap |
| `StaleCensusTest`, deleted | Nothing replaces its `true` for far ground | Yes |
| `PartitionsTest.aGroupMayHaveMembersOfTwoReleases`, deleted | It was of 0.5.0's members | Yes: upgrades are from 0.6.0 only |
| `UnseenLossesTest`, a restarted feed that lacks phones, deleted | That loss is now seen | Yes |

### The checker

Its demand that no short count passes for a whole one is unchanged. It has no allowance for those that usually switch off, so it is stricter than P3. So is its demand for a number.

- It no longer demands `false` of `refused`, `delayed`, `hole`, `not-standing` or `carry-too-short` when nobody is kept out. The design asks for that, and [its journal](checking-outcomes.md) says so.
  But rule 1's hold for a carry, `not-standing` and `carry-too-short` are still in the manual, which P3 promises, and the checker passes a proxy that drops them.
- It demands `true` in fewer epochs. One epoch with 1% of rows late or refused excuses a whole carry, and the 1% is of that epoch's rows, and not the carry's.
- For the whole service area, lapsed phones must show from 5%, and not 8%. That is stricter.
- `PatchScan` restates the gateway's new arithmetic for cut tiles, as it did the old.

## On real processes

Each case ran once, with 3 proxies, epochs of 10 s, a carry of 30 s and the default holdback. Live phones reported every 15 s.
The live cases shared clusters, each as a source with a declared area, so one case may have given another a `false`.

| Case | a824837d | 0.6.0 |
|---|---|---|
| A feed with 13,500 phones and a town of 1,500 is killed, beside another feed of its source. After 345 s its successor lacks that town. | **The town read 0 and `true`** in 6 of the last 8 epochs | The run was cut short. Its manual demands all the towns. |
| A killed feed's successor lacks 40% of a town of 4,000, while another town gains as many | **0.60 and `true`** from the fourth short epoch on, 10 of 10 | The same, 9 of 9 |
| Over JSON, a town of 1,000 beside 9,000 gets its latitude and longitude swapped | **0.17 or 0, and `true`,** in 6 of 10 epochs | The run was cut short. Its manual calls this a fault, but I found checks only for CSV and Kafka. |
| A recording has two parts. One, with a town of 600, ends after 10 of 28 epochs. | **0.5, 0 and 0, and `true`,** then `false` | Not run |
| A town of 700 lags so that about 110 phones run out between reports | 0.82 to 0.88 and `true`, which is under the stated 160 | `false` in 3 of 8 such epochs |

In the first, `SenderJudge.handOver` ignores an emptied town after five minutes, and by then allows 12%. In the second, it takes the lesser of the sender's missing phones and its source's fall.
0b573e3c and 2368b764 have since aimed at both. I did not read or run them.
In the fourth, I suppose that the cause is `vouch`, where a closed recording vouches for ever.

In these, no count that was over 160 phones short read `true`:

- CSV: one of three unnamed feeds is killed, and another restarted (at 302020df). One of two runs of a part is killed. A killed feed's successor lacks 40% of a town. A feed with a fast clock among its phones is killed. A town's rows are swapped, or unreadable.
- JSON: a part dies. A town's rows are late, have no fix, or are dropped and declared.
- Recordings: a town has a hole, no fix, unreadable times, or old times in a pipe. A stated part never comes.

These healthy cases stayed `true`: a whole recording, a JSON client that starts to name its part, and two JSON parts that become one.

I did not run Kafka, a long carry, a restart of the proxies, a healthy deploy of a CSV feed, late or future rows in a live CSV feed, shedding, or an upgrade. Of the scripts that found 0.6.0's bugs, I ran one.

## Not read

The tables, the wire, the feeds, Kafka's member and the gateway; `Shortfall`, `CompletenessBuilder`, `Causes`, `Patches` and `OldSources`; the privacy of the patches; and the tests of ids and estimates that the same release deleted.
I read the other tests' differences, and ran none of them.
