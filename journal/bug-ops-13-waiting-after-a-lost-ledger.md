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

## A notice, no manifest, and a dead server: it must wait

The ledger is lost between an epoch's notice and its manifest, and one storage server is dead. Two pasts look the same to all who are left:

1. No manifest was sent.
2. It reached the dead server alone, and a gateway answered a closed window from it.

A gap is right for the first, and changes a closed answer in the second. The cloak can't be made again. So while one server's manifest is final, no rule can both go on and keep closed answers.
The proxies hear the same answers in both pasts, so no change to them can help. Gateways, `dump` and `backup` could all hold every manifest back until a majority has it, and stop handing it on.
That was not tried: it changes how every answer is read, to save a wait that takes the loss of every ledger disk and a server together.

A second way was worked out on paper, and not built. The notice could carry the signed manifests. A manifest leaves only once each block has three copies, so a new ledger could publish one whose blocks the live servers all have,
and make a gap of one that lacks any. It needs a new version of the notice and a call for blocks that no manifest names yet. And it errs if the same disaster has emptied the other two copies' disks, which the wait does not.

A third way would end the wait and keep every answer, so this stays a bug and is no limit. It has not been built. Once the blocks have their copies, the proxy would store the manifest on a majority as *prepared*,
where no reader looks, and only then publish it. A new ledger that hears a majority then either finds it and publishes it, or knows that it never left. It can't go into the notice, which a proxy that stands in may overwrite with a later one.
It costs one more synced round to a majority in every epoch, a file on each server, and a call.
It was weighed again before version 5 was fixed, and left. It needs no room in that version, since [a later one](rolling-upgrades.md) can add the call and the file while the cluster runs.
And it has a flaw to solve first: a server that was down can return with a prepared manifest whose epoch has since become a gap, so a second lost ledger would need ballots to choose.

What did change: `status` names the commands that end the wait, and they now work. Changes of the catalog went only to proxies that were ready, which these are not.

Test: `ReconcilingTest.aLostEpochIsNoGapWhileAServerThatIsDownMayHaveItsManifest` holds the wait, and `LostHistoryTest.removingTheDeadServerAsStatusSaysEndsTheWaitAfterALostLedger` its end. `LostHistoryTest.sealingGoesOnAfterALostLedgerThoughOneServerIsDead` is marked as expected to fail.
