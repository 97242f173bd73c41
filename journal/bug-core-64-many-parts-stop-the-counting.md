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

The tester's script, with all nodes and feeds on three shared cores, and proxies of 2 GB:

| Sources of 1,024 parts | Busy parts in all | Epochs late by, at worst | Proxies' cores |
|---|---|---|---|
| 32 | 32,768 | 4.2 s | 0.7 |
| 256 | 5,120 | 5.0 s | |
| 64 | 65,536 | 8.1 s | 1.6 |
| 64, beside a test run on the same cores | 65,536 | 38.7 s, and shed | 1.9 |

Each part that has rows is a sender, which every scan sums, the sealer judges, and every decision keeps, at 409 bytes. A ledger's entry has at most 48 MiB. So by that arithmetic no epoch is decided beyond about 120,000 busy parts, on any machine.
The stated limit is 262,144.

From version 8, a source's senders are `PackedSenders`: varints, each a step from the sender before. `FeedMessagesTest.theMostSourcesOfTheMostBusyPartsFitADecision` was marked, and passes.

A profile at 65,536 has no one hot spot: scans took 27% of the samples, judging 21%, decoding CBOR 12%, and the ledger 12%. Summing senders' counts took 7%, and the doubts' digest 5%. Those two were mended after the runs above.

| Option | Why not yet |
|---|---|
| Store senders by position, not by field names | It should fit an entry, but a close would still take about four times the 8 s above. |
| A feed joins its small parts into one sender | A partition whose producer stops would hide among the others, and a short count would read `true`. |
| Judge sources side by side, and store only the senders that changed | It is the likely fix, with packed counts. It changes `proxy.sources` and the ledger's format, and has not been tried. |
