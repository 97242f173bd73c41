# Upgrades that roll

**The problem.** Every release so far stopped the cluster. A new proxy wrote what the old ones could not read ([ops-37](bug-ops-37-an-upgrades-first-proxy-stops-the-others.md)),
old programs dropped fields without a word ([ops-35](bug-ops-35-mixed-releases-drop-changes.md)), and there was no way back ([ops-12](bug-ops-12-no-way-back-from-an-upgrade.md)).
Stopping all proxies also forgets every visitor, since those are only in memory.

**The choice** is Kafka's: one number in the catalog says what nodes may write, and the operator raises it. Each pair of nodes could agree on a version instead, but a ledger entry or a manifest is read by
every node, some of which are down. Raising it by itself once all nodes are new would take the way back just when the new release begins to be tried. Neither was built.

## What the next release needs of this one

The old side of an upgrade can't be mended afterwards. So each wire and file was read for what it does with a later release's bytes.

| Where | What it did | Now |
|---|---|---|
| A node's disk | Ratis's files have no version of ours, and ones that can't be read are set aside as damaged. A new file would not be noticed. | A raised version is recorded in `data/cluster-version`, which is read before anything else. |
| A stored catalog | An unknown field was *damage*, so a server would replace the file. An unknown part was reported before the version that explains it. | The version is read first, in `settings.json` too. It costs a second parse of each new catalog. |
| A catalog in a call | CBOR skipped unknown fields, and the reader hid "too new" behind "not a Catalog". | It travels in its stored bytes. |
| An old node with an empty or old disk | It would take calls, and skip their new fields, until it met a catalog. | A link's greeting states both versions, and the caller hangs up. The node stops once most storage servers say that it is too old. One server's word is not enough, since storage is not trusted. |
| The ledger's start gate | Its JSON refused an unknown field, so one more would have kept old proxies at their gates. | It skips them. |
| A restore, or old disks | The older catalog could win, and lower the version over newer data. | The version adds up with the revocations. |
| Other CBOR fields, calls and failure codes | Skipped; `INVALID`; `INTERNAL` | The same. |
| Manifest and ledger parts | Refused as too new | The same. They wait for the version. |
| Feeds | | They are not held to the version. The library is inside other people's programs, and stores nothing. A later feed can say in a new field what it reads, so nothing was needed now. A tester, a model, found that `finish` wrote the version into the feeds' settings, so an old feed died at its next restart. They now get only what a feed needs. |
| A later backup | The same tester got a stack trace about a manifest's part. | Its catalog's version is read first. |

## When the next node may stop

`status --check` was nearly the answer, but never passes with no feed running or with a certificate in its last month. `node drain` changes the catalog twice, and makes a storage server copy all its history.
`node ok-to-stop` takes any problem of a proxy or storage server for a risk, but for those two and a pending `reopen`. A list of the harmful ones would be wrong as soon as someone added a problem.

## How it is tested

`checker/later-release` edits a few lines of a copy of this source, and makes a release of version 6. The product has no switch for it.
`MixedReleasesIT` moves nine loaded nodes to it, takes one of each role back and forth, and finishes. `checker/record/record.py --later LATER/bin/throng upgrade back upgrade finish` moves every node three times.

One such run, of 31,500 phones on three cores, ended with a kill of the leader. It broke no promise in 1,397,327 reports and 16,330 answers: no gap, no failed count, no lost report, and one `memory_from` throughout.
The slowest report was counted after 11.8 s. The next node could stop 9 to 17 s after a proxy, and 5 to 8 s after a storage server.

## The last stop

From 0.4.0, the guide first restarted storage and gateways under the old proxies, and then stopped those. That failed questions and made a gap all the same, so it now stops everything once.
Then nothing needs to work beside 0.4.0, and these went: a greeting or a status that states nothing, a proposal that replaces a change as old commands did, and the rule that a follower leaves the first catalog to the leader, with its test.
No call was left that only an old program makes. A feed of 0.4.0 is still told why it is refused.

A cluster of 0.4.0 with 200,000 phones was upgraded by the changelog's steps. It was down for 12 s. Its `dump` was the same, and so were 15 closed answers, but for `complete: null` and a named place's
`people.estimate.low` (5,556 to 5,494), both of which the changelog lists. The copied folders then gave 0.4.0 its old answers, byte for byte.
