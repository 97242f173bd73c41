# leak-8: storage received two cloaks of one epoch

**Found by** the `leads` tester, a model. The developers had listed the second case as a limit.

## A proxy that wakes into another history: fixed

**How it showed.** A proxy was paused with an unpublished release. Every voter lost its disk, and the new ledger cloaked that epoch from other reports. The proxy woke, and uploaded the first cloak.

**Cause.** A notice protects only against ledgers that begin after it. The proxy sent its notice when its own ledger was long dead.

**Fix.** After the notice is on a majority, and before any block leaves, the proxy makes sure that its ledger still lives (`LedgerClient.confirmHistory`). If it does, any later ledger will see the notice.
If not, nothing is sent. A leader that began a commit under a second ago needs no more, since another ledger's gate and election take longer. Any other proxy asks the voters: most must have logs in the term of what it has applied.

| Option | Why not |
|---|---|
| The notice names the release, and storage refuses a second | It needs a new format. Two claims can also split the servers so that neither has a majority, and the ledger would need a way to retract. |
| Look at storage's newest manifest before sending | It mends the script, but not two histories that both wait for storage to come back. |
| Append an entry with a random number, and wait to apply it | It was built first. `SlowReplayTest` failed: a ledger that can hardly commit then published nothing in time. |
| Take a successful append as proof | An append is forwarded to whoever leads, perhaps in the new history. |

**Test.** `LostHistoryTest.aProxyThatWakesIntoAnotherHistorySendsNoSecondCloak`, and `StartGateTest.onlyAHistoryThatMostVotersHoldIsConfirmed` on real members.

**Cost.** One more round trip before a proxy stands in for the leader, or when a commit and its notice take over a second. A release that has no notice yet waits while the ledger has no majority.

## Every disk put back, under the feed clock: no fix is possible

If proxies and storage are all put back to an earlier state, nothing that is left has seen the later epochs, and it looks exactly like a power cut at that earlier time. The wall clock would have closed
those epochs; the feed clock goes back with the disks. Only the operator knows. The guide says never to put a proxy's `data/` back, and an empty ledger makes the cluster ask for `reopen`.

A second model checked that argument, and found one premise unstated: that a cluster goes on by itself after a power cut. These are the ways round it.

| Way | Why it is no fix |
|---|---|
| Ask for `reopen` after every cold start | The cluster still can't check the answer, so the promise would only pass to the operator. Every `down` and `up` would need it. And disks that go back to before the first epoch are a new cluster, which must start. |
| Mark a clean stop on disk | The mark is put back with the rest, and copies are mostly taken after a clean stop. |
| Notice that files were copied, by their inodes or times | A snapshot of the volume keeps both, and an innocent move changes them. |
| Have feeds remember the newest epoch | Another feed, or a feed's folder that was put back too, knows nothing. |
| Draw new noise after each cold start | Storage still gets two cloaks. And a changing secret [shows more](holdback.md) of a person who stays at home. |

Version 5 of the formats let the manifest and the ledger state new facts, so the case was tried again. Any fact that the cluster stores goes back with its disks.
A refusal must then refuse the power cut as well, which is the first row above.
Its test, which was expected to fail, has gone: it emptied every disk, and then asked the cluster not to behave as a new one.

## Checked as a limit

[The check](checking-the-limits.md) agrees that the two runs look the same. But a limit needs a refusal or an answer that says so, and here the promise breaks in silence.
Asking for `reopen` after a cold start under the feed clock would be such a refusal, as asking for `--to` is in a replay. So it is listed as a bug.
`LostHistoryTest.puttingEveryDiskBackCloaksNoEpochTwice` is expected to fail. Its disks go back to just after the first epoch, so the cluster is not a new one.

## A fact that is on no disk

The argument above assumed that all a cluster keeps is on its disks. A machine's memory outlasts its processes, and no copy or snapshot of a disk takes it back.
Under the feed clock each proxy now notes the newest published epoch in `/dev/shm`, and asks the others for theirs when it starts (`RollbackGuard`).

| After a cold start | The cluster |
|---|---|
| A proxy has a note, and none is ahead of the disks | Goes on. So `down` and `up`, or killing every process, need no command. |
| A note is ahead of the disks, even of empty ones | Waits for `reopen`, whose gap reaches the note even if the operator names an earlier time. |
| No proxy has a note, since every machine has restarted | Waits for `reopen`. That makes no gap if the time is one that the ledger has. |

**Cost.** `reopen` after all proxies' machines have restarted, under the feed clock only. One small file for each proxy stays in memory until then.

**What is left.** A snapshot of the proxies' machines with their memory is no restart at all.

Nor can anything check the time that `reopen` is given once every note is gone. `LostHistoryTest.tooEarlyAReopenCloaksNoEpochTwice` shows storage getting the second cloak then, and is expected to fail.

## After a rotation

A note is named by the phone key, so `cert rotate` hid it. A restore, a rotation and too early a `reopen` then gave a second cloak on machines that had never restarted, and under a new secret.
Each proxy now leaves a copy that is named by the public signing key, which later folders list among the retired ones. It vouches for no disk, but `reopen` reaches it.
`LostHistoryTest.aRotationDoesNotHideWhatTheMachinesRememberFromTooEarlyAReopen` shows it. On real processes with emptied disks and rotated keys, 0.5.0 took the old epochs again, and `reopen` now closes them. It costs a second small file in memory, under the feed clock only.

With every note gone, the marked test gives the proxies the same disks and the same command as `aColdStartNeedsTheOperatorOnlyIfNoMachineRemembersAndCostsNoEpoch`, which must count later epochs. No rule passes both.

## Disks of 0.4.0

That release kept no note, so its disks were believed without one, and putting them back broke the promise with nobody asked. They are the input of a first upgrade too, but one refusal serves both.
Every cold start with no note now waits for `reopen`. `RollbackGuardTest` shows it.

**Cost.** Under the feed clock, an upgrade from 0.4.0 or earlier needs one `reopen`, which makes no gap.
