# core-64: many parts stopped the counting, at an eighth of the stated limit

**Partly fixed.** A tester, which is a model, found it on 0.7.0. With 32 sources of 1,024 parts and 160,000 phones, epochs came 44 s late, and 23% of the reports were `unavailable`. The manual allows 256 such sources.

## The accounts: fixed

**Cause.** Each second, a feed sent every proxy an account for each part and each unpublished epoch, in CBOR. Every proxy decoded them, and encoded them again for the sealer. So lateness made more work, which made more lateness.

**Fix.** From version 8, an epoch's accounts are one `AccountPage` of varints.

- A proxy is sent the newest page, and those that have changed since it last answered. It gets all again after a restart.
- Proxies pass pages on unread. The sealer takes each epoch's newest page from any proxy, so one that has just restarted hides nothing. A page that can't be read counts as one that never came.
- Idle parts that are evenly spaced take the room of one.
- The feed packs only the epochs that changed. It used to list and compare every account ten times a second, under the lock that each report needs.

| Largest progress of a feed of 1,024 parts | 0.7.0 | Now |
|---|---|---|
| One busy part | 98,538 bytes | Under 1,000 |
| All busy, and nothing published for 80 s | 1,226,894 | Under 41,000, as when on time |

Other messages were read for the same mistake. A feed's due rows grow with lateness by an entry an epoch, up to 127, and so do the shed shares of a view or heartbeat, up to 128. Neither grows with the parts.

**Tests.** In `FeedMessagesTest`, `idlePartsTakeNoRoomInAFeedsProgress` and `theAccountsOfManyPartsDoNotGrowWhileNothingIsPublished` failed first. `AccountPageTest` has the format. `DeclarationsTest` now joins what a proxy is told, as the proxy does.

**Cost.** A feed keeps every open epoch's accounts, where it kept 8,192. Feeds of 0.7.0, and any feed before `upgrade finish`, send as before.

## The busy parts

The tester's script, before the changes below, with all nodes and feeds on three shared cores, and proxies of 2 GB:

| Sources of 1,024 parts | Busy parts in all | Epochs late by, at worst | Proxies' cores |
|---|---|---|---|
| 32 | 32,768 | 4.2 s | 0.7 |
| 256 | 5,120 | 5.0 s | |
| 64 | 65,536 | 8.1 s | 1.6 |
| 64, beside a test run on the same cores | 65,536 | 38.7 s, and shed | 1.9 |

Each part that has rows is a sender, which every scan sums, the sealer judges, and every decision kept, at 409 bytes. A ledger's entry has at most 48 MiB, so no epoch could be decided beyond about 120,000 of the stated 262,144.

| Change | Why |
|---|---|
| From version 8, a source's senders are `PackedSenders`: varints, each a step from the sender before | An entry of 32,768 busy parts has 3.3 MB, or 100 bytes a part. |
| From version 8, a decision's doubts are `PackedDoubts`, in memory too | In an outage every part is doubted, and 128 decisions are kept. A doubt takes under 8 bytes, and the longest entry of a healthy run fell to 51 a part. As objects they would have taken over 1 GB, by arithmetic. |
| Sources are judged side by side, each with its own copy of the noise | Judging was a quarter of all work but compiling and collecting, and two thirds of it was in the sources' own judges. |
| A run's accounts of the epoch are listed once | They were listed again for each of its parts, if its word was late. |
| A memory's doubts are worked out once | Each guess at a scan's terms listed and sorted them, on the loop. |
| A sender's counts leave out those that are 0 | Most of the 19 are. Every release reads an absent one as 0. |

The last four were not timed apart. `FeedMessagesTest.theMostSourcesOfTheMostBusyPartsFitADecision` was marked, and passes. `PackedSendersTest` and `PackedDoubtsTest` have the formats.

**At the limit, in virtual time.** Three proxies and 256 feeds of 1,024 parts ran in one process, with a phone in each part. All 262,144 reports of each of six epochs were counted, and all sources were complete from the second.
The longest entry had 13 MB, and 24 MB after all but one feed stopped. An epoch took 23 to 38 s of CPU for all nodes and feeds together, with compiling and collecting, on a crowded host.

**Open: it has not been shown to be on time.** One run of the script with 256 sources, after only the first change, had proxies of 1.4 GB and about four cores in all. No node exited, but it shed, and was over a minute late.
With all changes and 64 sources, the proxies got two cores in all, on a host with three times as much work as cores. All 320,000 phones were counted, and epochs were up to 41 s late. No quiet machine was tried.
When all sources stop together, `Shortfall.addMissing` goes through every source's senders for each source, which took 16 s of CPU in two epochs.

| Option | Why not |
|---|---|
| A feed joins its small parts into one sender | A partition whose producer stops would hide among the others, and a short count would read `true`. |
| Store only the senders that changed | Every busy one does. |
