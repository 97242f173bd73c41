# The upgrade to 0.7.0, its fixture and its archive

A model that wrote none of this release followed the changelog and the manual. Its scripts are in `checker/upgrade`.
The runs had three or four cores of a busy machine, at times two runs together. Each upgrade had real processes of 0.6.0 (`945f37c3`): three proxies, four storage servers and two gateways.

## On the release's code

This is `9e865c76`.

| Run | Result |
|---|---|
| `history.py --seed 7` | Nothing broken. 383 closed answers of 0.6.0 kept their bytes, also from its backup. With the new features there were 715, and they kept theirs through this release's backup. |
| `live.py --ids text --seed 6` | Nothing broken: 25 epochs, 503,600 reports, 410 answers. |
| `live.py --ids country --seed 8` | Nothing broken: 24 epochs, 487,700 reports, 385 answers. |
| `./throng demo` from a fresh clone | **The first try failed:** `history.py`, started beside it, took a port that the demo had just chosen, and the demo said so. Alone, on 11 cores, it served its page after 93 s. |
| The archive's `demo --exit`, outside the checkout, with Java alone | It answered after 101 s. |

In both live runs the exclusion began during the restart, so the script ran `source retire`, and three epochs read `false`.

## Earlier runs

| Run | Code | Result |
|---|---|---|
| `history.py`, seed 1 | Before the last fixes | 378 closed answers of 0.6.0 kept their bytes at each node's move, after `upgrade finish`, and when its backup was restored into 0.7.0. So did four kinds of dump. With flows, scales and 12,000 places there were 705, and they kept theirs through this release's backup. |
| `live.py --ids country --back --seed 2` | Before the last fixes | Every node moved three times. Each of 41 epochs had all 13,300 phones, once. 625 answers kept their bytes, and none of 4,859 questions failed. |
| `live.py --ids number --seed 3` | `c6255d2e` | Nothing broken: 23 epochs, 471,800 reports, 391 answers. |
| `live.py --ids imsi --seed 4` | `7bc0a09b` | Nothing broken: 24 epochs, 487,700 reports, 386 answers. |
| `history.py --seed 2` | `7bc0a09b` | Nothing broken: 383 answers of 0.6.0, 719 in all, and both backups. |
| `live.py --ids uuid --seed 5` | `7bc0a09b` | **`complete` stayed `null` until a `source retire`,** as told below. All else held: 51 epochs, 922,200 reports, 874 answers. |
| Step 1 left out, with no `country` | Before the last fixes | The first new proxy takes no JSON, `status` names the command to run, and `ok-to-stop` refuses the next node. Once the kind is stated, it names the made-up line. No report was lost, and no opt-out. |
| A `country`, a made-up name left in the list, and then `ids=text` | The same | Likewise. |
| `./throng demo` from a fresh clone | `5e8940d3` | It built, answered and served its page after 180 s. |
| The archive's `demo --exit`, with no checkout, and only Java and 13 POSIX tools on the path | `5e8940d3` | It answered after 133 s. |

No count was wrong in any of them. In all but one, `complete` was `null` from the first new proxy until the last feed of 0.6.0 had closed, and `true` within 40 s of that.
On the way back to 0.6.0 it was `false` for three epochs, with no phone missing.

In that one, the script's exclusion happened to begin during the rolling restart, and took all 300 phones of a hamlet. Its source was still `fallen` five minutes after `upgrade finish`, and the service area `null`.
`dump --coverage` listed the hamlet's square. So the cause is most likely the wait for [a town that empties during the upgrade](bug-cover-90-a-feed-that-dies-in-the-upgrade.md), which does not ask whether the ground is excluded. It was not run again alone.
The changelog's remedy worked: after `source retire`, three epochs were `false`, and then `true`. The code was not changed, so no test marks it. The changelog now names the case, and the script takes that step when it arises.

The scripts were wrong too, and the first two runs above ended as broken for it:

- They asked questions that both releases refuse, and posted JSON with no certificate.
- They took `sparse` for a lost report, and `duplicate` for a broken exclusion. While one run replaces another, each report comes twice, and only the winner is `excluded`.
- After the old backup was restored, they fed a time that the cluster had cloaked before the restore. The proxies remembered it on their machine, and refused. That is as promised.

**Not tried:** a Kafka feed across the upgrade, and so the changelog's step 3; the library; a phone key from 0.5.0, which `PhoneHashTest` covers; systemd; faults during the upgrade.

## What the changelog lacked

It listed three changes among 25 others, though each can stop a feed that worked with 0.6.0 as soon as it or a proxy restarts. They are now steps, before the first restart:

- A cluster with a `country` takes only valid numbers, even if it has no opt-out list.
- A report whose accuracy is 0, or that has none and shares its point, is refused. A JSON client has no `--accuracy`.
- Kafka's default group has a new name, which an access list may forbid.

## The fixture

Version 7 stores flows only for an hour that has ended, with two stays of 15 minutes in it. The earlier fixtures span 16 minutes.
So `FixtureEvening` adds 40 minutes of 3,600 phones, three days earlier, and `SavedDataIT` holds 15 more answers to their bytes.

| Problem | Options | Choice |
|---|---|---|
| The ledger's log of those 240 epochs made the archive 4.6 MB, against version 6's 1.2. | `xz` would join the three proxies' copies, but the tests would need it. Deleting a segment by hand leaves a disk that no proxy wrote. Sparser reports need a longer carry, and then every epoch has new tables all the same. | The writer loses the ledger after the evening, and the cluster goes on from storage: 1.9 MB. |
| A command makes a sheet only beyond a MiB of outlines. | Thousands of places would be in every epoch and in the dump. | One place with the id 70,000 is put in a sheet directly. Later ones follow it, so every question about a place uses a sheet and 17 bits. |
| The entry `expired` needs full disks, and `crowding` an overload. | Hand-made bytes would cover only the fields that they fill. | `LedgerNamesTest` lists every name and enum value that the ledger can store. A later release may add to the list, but not take from it. It does not hold their meanings. |
| The test makes new phone keys. | | `PhoneHashTest` has the bytes of a key of each kind, and the text that it hashes. |

The first attempt stored no flows. One epoch after the hour's close is not enough, since the next epoch carries the blocks, and a leap of three days then made the hour a gap.
The writer now demands a median, a 90th percentile, both kinds of scale and the changed time zone in its answers.
The fixture's flows are all `complete: false`, since `true` takes over four hours of epochs.
