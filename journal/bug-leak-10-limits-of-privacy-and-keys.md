# leak-10: limits of privacy, keys and the audit log

The developers, who are models, found these with the privacy study and by reading. The figures are in [privacy.md](../docs/reference/privacy.md).

## Fixed

| Part | Cause | Fix | Test |
|---|---|---|---|
| A busy key pushed the other keys' lines out of the audit log, in 13 minutes at 1,000 questions a second | The oldest of eight files was dropped whole | The oldest file takes in the one before it, and its room is shared evenly among the keys. Files for each key lost, since log shippers follow the one file. | `AuditLogTest.aBusyKeyDoesNotEraseAnothersLines`, which failed before, and `theOldestFileKeepsEachKeysNewestLinesInOrderAndInItsSize` |
| A power cut could lose many seconds of that log | It was never synced | Each second's lines are synced. | None: the simulated disk does not lose unsynced bytes |
| Strangers who used up a node's connections closed the partners' | The idlest of all was closed | The client with the most connections loses one, and strangers are one client. | `HttpIdleTest.aFloodOfConnectionsClosesItsOwnAndNotAnotherClients` |
| Two stolen proxy keys won a feed with old settings, even with every honest proxy up | The feed believed two of its three proxies at once, before the third could lead it to the others. And a tie went to the higher version, which a thief makes up. | A starting feed gives silent proxies a second. If any disagrees, it asks all that are named. A tie between different proxies is no agreement. | `StolenKeyTest.twoThievesWhoAreMostOfTheSettingsDoNotWinByAnsweringFirst` and `twoThievesDoNotWinATieWithTwoHonestProxies`, which failed before |
| Two stolen proxy keys won an operator with old settings, with every honest proxy up | `CatalogReader` took the first catalog that two gave, and asked the highest version first. | It asks all that answer, and if any disagrees, all that are named. Most voices win, and a tie is refused. | `OldSettingsTest`, whose three cases failed before |

**Cost.** An operator's command reads the catalog from every proxy, and takes 2 s longer while one disagrees. A feed starts a second later while a proxy is paused or cut off. Two stolen keys can keep one from starting while only two honest proxies answer. Each time an audit file fills, up to 64 MiB are read twice and 32 MiB written, off the loop. A crash just then can leave lines twice. With no room for that, the oldest file is dropped whole, as before.

## No fix is possible

| Part | Why | Test, expected to fail |
|---|---|---|
| A daily habit shows within a month, to an observer who knows every other report. So do many walks or drives into a place. | Take a phone that is there on half of D days, and an observer who knows which. It subtracts the other days' counts from those days'. The phone adds D / 2, and noise that does not know the days only grows like √D. So any noise that leaves counts useful loses to some habit; twice the noise takes four times as long. Noise that repeats each day would hide only a habit that never skips one. | `ObserversTest.aFortnightsHabitIsProvedNoMoreOftenThanOneStay` |
| A cell crossing, a phone lost in a failover, and the visitor with whom `visits` leaves blank, show a little more often than by luck | A count that is right on average must move with each phone, so each event shifts the odds a little. None comes near odds of 20 to 1. | None: it is within a few points of luck, which only the whole study can tell |
| A few regions in a million really held fewer than k phones | GPS error put neighbours' reports in the cell, and proxies see only reports. Two worlds with the same reports get the same release, and in one the phones are elsewhere. A larger holdback makes it rarer. | None: no system could pass it |
| Two stolen proxy keys can win a feed or an operator with old settings that hears from no honest proxy in time, or reaches only one | It lists three proxies, of which two answer and agree. That is also what it sees when one honest proxy is dead, and then it must go on. Only newer settings tell them apart. [stolen-proxy-key.md](stolen-proxy-key.md) has the options that lost. | `StolenKeyTest.twoThievesWhoAreNotOutnumberedGetNoReport` |
| Strangers can slow each other's health checks, and a partner's new connections | Until a request shows a key or a certificate, nothing tells its sender from the flood: an address says nothing behind a load balancer. | None: it depends on timing |
| A key's own audit lines last only 13 minutes at 1,000 questions a second, and it loses some over 25,000 a second | Any bounded log is short at some rate, and answers are promised not to wait for it. A crash loses the last second for the same reason. | None |

## Features, so left out of a round of fixes

| Part | What it needs | Test, expected to fail |
|---|---|---|
| The authority, signing and phone keys can't be rotated | Commands, and two keys of each kind in force at once | None: there is no command to call |
| Any key can count a crowd at a clinic | Excluded zones and opt-outs | None |

## Tried, and not fixed

**Renewal, with no new command.** A patched release refused any certificate that was older than one which the node had seen for that name. On a real cluster, a second copy of a feed's folder was then cut off as soon as the first had been renewed,
so renewing a feed that runs on several machines would lose its reports. After a restart of the nodes the old copy worked again, so it withdrew nothing either.
Writing the renewal into the catalog would cut off every node at `cert renew`, before its new file is in place. A grace period would leave a thief as long. Only the operator knows when every holder has the new file, and saying so is a command.
A stolen folder also has the phone key, and a proxy's the signing key, which no renewal changes.

## Revoking an old certificate

`cert revoke NAME --old` is that command. The catalog keeps, for each name, the expiry of the certificate in the cluster's folder, and any that expires sooner is refused. Like other revocations these only add up, through restores too.

| Option | Why not, or why |
|---|---|
| Serial numbers | Nobody has those of certificates that were renewed before, and the list grows with each renewal. |
| **The least expiry** | One number a name covers every older copy. Times are whole seconds, so a renewal's expiry is at least a second after the last. |

Tests: `RenewalTest` in `net`, and `CommandsIT.renewedCertificatesWorkAndRevokedOnesDoNot`, which also revokes the old certificates of running proxies.

## Checked as a limit

[The check](checking-the-limits.md) keeps one part as a limit: k counts reported positions. Two others are listed as bugs, and their tests are still marked.

- **A daily habit.** The argument shows that some habit beats any noise. It does not show that every fix leaks within a month, and no fix was measured.
- **Two stolen keys.** The two runs are sound, but the feed neither refuses nor says that it could not tell. It sends its reports to the thieves.

## Changing the keys

The habit is now [leak-16](bug-leak-16-a-daily-habit.md), and the two stolen keys [leak-17](bug-leak-17-two-stolen-proxy-keys.md).

`cert rotate` replaces the authority and the phone key of a stopped cluster. A rolling change lost: it must trust the stolen authority meanwhile, and a phone under two keys is two phones, which breaks k.
The new authority is made in a folder of its own and takes the old one's place last, so a run that is cut short can be repeated (`RenewalTest`).

## Changing the signing key

`cert rotate` now replaces it too, and with it the holdback's secret. Only the newest manifest and catalog need a signature, since the chain vouches for the rest. So no stored format changed:
proxies already send both again after a start, and a server now keeps the new signature. `publisher.pem` lists each retired key, with the epoch and the catalog's version at its rotation.

| Reader | Takes a retired key's | Why |
|---|---|---|
| A gateway | Nothing | With storage's help, a thief could else show a forged past to one that is starting. |
| A proxy | Manifests and notices up to that epoch | After a restore it must go on from them. It takes no catalog: it keeps any catalog's revocations, so one forged at a low version would cut feeds off for good. Its settings stand in. |
| Storage, `dump`, `backup` | Those, and catalogs up to that version | Servers must catch up with each other before proxies can sign anything, and old backups must restore. |

| Option that lost, on paper | Why |
|---|---|
| Every reader takes old keys, with no bound | It ends the holdback's leak, but not the forging. |
| Pin the newest manifest by its digest | The cluster is stopped, so the command can't learn it. Each backup has another. |

**Cost.** Each new secret is a fresh draw for someone who is always at home, so [rotate for cause](holdback.md), not daily. Epochs from before stay open to the thief, as any published bytes would.
If every ledger disk is lost as well, most storage servers together with the thief can still pass off a false past; a restored backup looks the same.

**Tests.** `RenewalTest`, `RetiredKeyTest`, and `KeyRotationIT`, which also restores a backup of the old key. By hand, a cluster that 0.4.0 had made was rotated twice under the wall clock,
with one server behind and another started late. A closed count was the same before and after.
