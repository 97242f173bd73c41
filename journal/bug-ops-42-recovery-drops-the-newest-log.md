# ops-42: a recovery set the only surviving log aside

**Found by** a model tester, who replaced a proxy and then emptied the two others.

**How it showed.** `node recover` refused the survivor as no voter. Run on an empty proxy, it started the ledger from nothing, and the survivor set its log aside.

| Cause | Fix |
|---|---|
| The command believed the `voter` flag in `settings.json`. | Any proxy takes it. |
| The empty members' settings did not name the survivor, so they never asked it. | A member with no leader calls the others three times a second, with its address. One at its gate then asks it too. |
| Only voters' logs counted, so a listener's was lost even if it was the only one. | The voters copy that log's files, and start from them. |
| A member that caught up after a recovery began with entries from before it, set them aside for that, and began again without end. Short logs came in one batch, and hid this. | A log that came wholly from the present leader is kept. |

The new tests found the last two.

**An attempt that failed.** Making the survivor known was not enough: no leader was elected. Its name is not in the Raft configuration that the empty members started with. So they copy its log in this case too.

**Test.** `RecoveryTest`, whose five cases all lost entries before.

**Cost.** One more call between members, and a field at the end of another, which 0.5.0 ignores. A copy is held in memory, up to 1 GiB. A survivor that runs 0.5.0 neither calls nor gives a copy, so upgrade it first.

**On busy cores,** the tester's script once more found the survivor's log set aside. Its logs were not kept, and two causes fit:

- The voters copied the log, and elected one of themselves without the survivor's vote. The entries live on in the copies, and this is not changed.
  An attempt failed: a member kept a log whose last entry the leader showed it, and a listener still set its own aside. Its copies had a torn end, which was not explained; no committed entry was missing.
- The survivor missed one round of questions, and the empty voters went on without it. They now wait a minute for a member that has shown them the newest log (`RecoveryTest.andOneThatFallsSilentForAMoment`).

**Left.** A proxy that is down or cut off for all of the recovery is not heard. If most of a log's voters are revoked, the recovery still starts from nothing.
