# ops-58: full storage hid a key's revocation from gateways

**Found by** a model tester. Release 0.5.0 has it too.

**How it showed.** With every storage disk full, a revoked key went on getting answers. If the gateway was down during the command, `key revoke` exited with 0.

**Cause.** Servers showed gateways only the catalog on disk, and those answers renewed a gateway's lease. [The earlier fix](bug-ops-22-full-storage-serves-the-revoked.md) covered only certificates.

**Fix.** A server shows gateways a catalog that its disk has refused. Peers are not shown it, since a full one would then fail to catch up after a start.
`key revoke` exits with 1 if servers answer and none has stored it.

**Tests.** `FullDiskTest.aGatewayIsShownARevocationThatNoServerCanStore` and `ChangesTest.aRevocationThatNoServerHasStoredIsNotCalledDone`.

**Cost.** One more call to each server. If all of storage and a gateway restart while the disks are full, the key works until a proxy sends the catalog again, as the command has said.
