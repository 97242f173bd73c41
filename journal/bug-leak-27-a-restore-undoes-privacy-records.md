# leak-27: a restore undid an opt-out list, an exclusion or a revocation

**Found by** two model testers. The developers, also models, had listed the parts that are still open.

**How it showed.** After `restore` and `cert rotate`, a revoked key got 200 and an excluded clinic was counted. After a restore alone, 100 opted-out phones were counted,
even once the folder that had set their list showed it.

| Cause | Fix | Test |
|---|---|---|
| Proxies passed over a retired key's catalog, and went on with older settings. They passed over epochs after its bound too. | They wait until the operator [takes it](bug-ops-49-a-rotation-voids-backups.md) or gives it up. A confirmation is deleted once used. | `RotationTest` |
| Any list beat another catalog's, however old. | The later choice holds. From version 6 the catalog states its time; before, the audit trail has it. | `OptOutChoiceTest` |
| Five places asked only about revocations when they compared two catalogs. | All use `Catalog.protectsMoreThan`. | Only their revocations are tested |
| A command on the cluster's folder overwrote a second operator's folder there, with its records. | Every operator's records there are handed on, and kept until then. | `ChangesTest` |
| `status` handed nothing on while a proxy was down. | One ready proxy is enough. | `ChangesTest` |

**Options that lost, on paper.** Taking a retired key's revocations unasked lets a thief cut every feed off for good. The trail alone can't order lists: handing one on writes a new line, so it would outrank a later list in another folder.

**Cost.** The catalog's part `jsonOptOutChosen`. A thief with the old key and a storage server can make the proxies wait for the operator, at the first start after a rotation or a lost ledger.

## What a hand-on still missed

| Part | Fix | Test |
|---|---|---|
| An exclusion that came back held only from the next five-minute slot, and its ground was counted until then. | From version 6, the catalog's `countsFromSlot` makes gaps of the epochs before it. It is not set if the same shape is excluded already. | `PrivacyRecordsTest` |
| At version 5, the opt-out list that was handed on first beat a later one: 100 of 100 listed phones were counted. The line that the hand-on wrote passed for the time of choosing. | The operator's command first notes the true time in the trail. | `OptOutChoiceTest` |
| A removed node came back. A folder that knew of the removal said nothing, and then forgot it. | Once all other servers answer, proxies take out a spare gateway, or one spare storage server. `status` takes out a proxy too, once its peers are ready. Any other is a problem in `status`, and the folder keeps its record. | `RevocationTest`, `NodeChangesTest` |
| A key that a restore gave up could not be revoked, and its revocation was not handed on. A second restore, from [another folder](bug-ops-34-a-folder-keeps-abandoned-changes.md), brought it back. | Such a key is listed as revoked, by its hash. | `ChangesTest` |

A model tester then broke it:

- The first fix took a server out beside two dead ones, so a plain `status` stopped the cluster. It now waits for them (`NodeChangesTest`, `RevocationTest`).
- A folder that was ahead after a restore kept its later records only in `catalog.rival`, and handed none on. Nor did one whose `settings.json` was overwritten after a rotation.
  Commands now hand on the signed files' records too (`ChangesTest`), and so keep none that a retired key signed.

| Option that lost | Why |
|---|---|
| Begin the exclusion in the present slot | Closed answers of that slot would call ground excluded on which phones were counted. |
| Drop the ground's phones at once, and mark it from the next slot | For minutes it would read 0 and `complete: true`. |
| Take nodes out in `Revocations.applyTo` | Gateways use that too, and would no longer see that the list of servers had changed. |

**Cost.** An exclusion that comes back costs the whole service area a gap of up to five minutes and four epochs.

## Two records that came back too late

Each is now stated by a line in the audit trail (`RestoreNotes`), which a catalog of any version can carry. The proxies write it when a disk shows the record, and an operator's command when its folder does.

| Part | The line makes the proxies | Test |
|---|---|---|
| Before `upgrade finish`, ground whose exclusion came back was counted for up to five minutes. | Decide those epochs as gaps | `PrivacyRecordsTest.andSoBeforeTheUpgradeIsFinished` |
| A removed proxy that the restored cluster had again got reports. | Leave it out of the list that feeds get, send it no copy, and refuse its calls. It keeps its vote, and hands the lead on. If the rest can't hold two copies, all refuse reports. | `RevocationTest` |

| Option that lost, on paper | Why |
|---|---|
| Refuse all reports until the proxy is out | One old disk would stop a cluster that can count without that proxy. |
| Mark it as draining | It would still stand in for a slow proxy. |
| Have only the leader remember the pause | The next leader would count the ground. |

**Cost.** Until it is removed, the cluster has one proxy fewer for reports. Proxies that still run 0.5.0 heed neither line.

## What no cluster can know

- A record that is only in a folder elsewhere is not in force until a command is run there. Until then the cluster has the same input as if it had never been made. `restore` says to run `status` there before the feeds start.
- A disk with a retired key's catalog may return after the cluster has gone on. A thief's forgery is the same input, so `status` names its records, and does not apply them.

A folder's own audit lines are not handed on, since proxies take no operator's word for the trail. The trail shows the handing on.

## The fix took in another cluster's records

**Found by** a model tester, before any release had it.

**How it showed.** A staging cluster's operator folder was kept in production's folder. A plain `status` revoked production's `feed` for good, and added staging's exclusion.

**Cause.** Any folder with an operator's certificate counted as this cluster's. The same mistake let a command act as that operator, and stopped `cert rotate` midway.

**Fix.** `ClusterFolder.clients` leaves out a folder whose first publishing key is another's. The authority would not do, since a rotation replaces it.

**Test.** `ForeignFolderTest`.

**Cost.** A command reads each client's `publisher.pem`.

## A folder that trusts one proxy

A model tester restored from an old folder, after two of three proxies had been replaced. The newer folder refused those two, and takes no catalog from one voice.
Its `status` handed nothing on, yet said "Ready", and a revoked feed was counted.

**Fix.** The folder hands its records on through that one proxy (`RecordCourier`). It may be a thief's, so its catalog goes into no settings and to no other proxy, and the folder gives up after 200 changes.
`status` from a folder that is ahead stays "NOT READY" until two proxies confirm them.

**Tests.** `AdminClientTest.recordsAreHandedOnThroughTheOnlyProxyThatIsLeft` was expected to fail. `whatALoneProxyGaveGoesToNoOtherProxyAndIntoNoSettings` guards the fix.
On a real cluster, the revoked feed was counted before that `status`, and refused after it.

**Cost.** The two removals are handed on too, which leaves too few proxies for two copies. So the cluster takes no reports until one is added.
