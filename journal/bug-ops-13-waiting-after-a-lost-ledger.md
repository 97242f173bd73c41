# ops-13: after a lost ledger, sealing waited for an operator

**Found by** the developers, who had listed all three cases as limits. The `backup` tester, a model, showed the first two.

## A disk with later terms: fixed

A disk of a lost history, put back while all voters were down, won the election. The others set their logs aside, and then waited at their gates for each other.

The gate can't refuse that disk. One voter with later terms and two that never heard of them is also what a single old disk looks like, and there the later log must win.
So the ledger now asks for the recovery itself, when every voter answers, none has an empty disk, and too many have set their logs aside. Nothing more could be learned by waiting.
An empty disk still waits for the operator, who may only have failed to mount it. `status` now names `node recover` then.

Test: `StartGateTest.aDiskWithLaterTermsThatReturnsWhileAllAreDownDoesNotStopTheLedger`.

## A starting gateway on an abandoned history: fixed

It took the first signed manifest that it was shown. It now hears a majority first, and follows what most of them show. `dump` drops servers that conflict with that.
It can cost a starting gateway a few tenths of a second.

Test: `RestoreTest.aStartingGatewayDoesNotFollowAServerThatRanThroughTheRestore`. No test covers `dump`'s part.

## A notice, no manifest, and a dead server: fixed from version 6

The ledger is lost between an epoch's notice and its manifest, and one storage server is dead. Two pasts looked the same to all who were left:

1. No manifest was sent.
2. It reached the dead server alone, and a gateway answered a closed window from it.

A gap is right for the first, and changes a closed answer in the second. So the proxies waited for that server.

**Fix.** Once the blocks have their copies, most servers store the manifest as *prepared*, where no reader looks. Only then is it published. The notice says that this is so.
A new ledger that hears a majority then knows (`Preparations`):

| The servers show | It |
|---|---|
| Nothing prepared after their newest manifest | Makes the gap |
| One manifest that follows it | Prepares that on a majority again, publishes it, and goes on from there |
| Rivals, from ledgers that were lost in turn; or one whose catalog is lost; or too few notices, since their disks were lost too | Waits for every server, as before |

Waiting in the last case saves the ballots that would otherwise have to choose.

| Option that lost, on paper | Why |
|---|---|
| Readers hold every manifest back until a majority has it | It changes how every answer is read. |
| The notice carries the manifest | A proxy that stands in may overwrite it with a later notice, and it leaves before the blocks have their copies. |

**Tests.** In `LostHistoryTest`: `sealingGoesOnAfterALostLedgerThoughOneServerIsDead`, `aManifestThatOnlyTheDeadServerHasIsPublishedAgain`, and a seeded one that loses eight ledgers in turn.
`ReconcilingTest.aLostEpochIsNoGapWhileAServerThatIsDownMayHaveItsManifest` holds the wait after a notice from before version 6, when nothing is prepared and the two pasts are still one input.

**Cost.** One more synced round to a majority in every epoch, the file `prepared` on each server, and version 2 of the notice.

## What is left

`RivalManifestsTest` is expected to fail. It takes two ledgers that are lost in turn, each in the middle of publishing, and a dead server. The wait loses no stored epoch, `status` names that server, and starting or removing it ends the wait.
Three ways to end it sooner were weighed, and none was built:

| Option | Why not |
|---|---|
| Take the rival that a majority can have prepared, counting the dead server for each | A server that lost its disk, and then got a notice, would count against the manifest that it had prepared. The other rival could win, and change a closed answer. |
| Order the rivals by ballots | Each server would have to store one, and refuse lower ones. That is a new round of agreement, in a new format. |
| For a lost catalog, store it before preparing | It adds a wait to every epoch that follows a change, and does nothing for rivals. |
