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

## A survivor that was passed over

On busy cores, the tester's script once more found the survivor's log set aside. Its logs were not kept. Two causes fit, and tests showed both.

| Cause | Fix | Test |
|---|---|---|
| The recovery went on once most voters answered. A survivor that was slower to start, or to answer, lost every entry. | It waits for every proxy that may have the newest log (`Absentees`), those that only storage's catalog names too. `node recover --without` gives one up. | `RecoveryTest.andOneThatIsSlowerToStartThanTheEmptyVoters`, `AbsenteesTest` |
| A member set its log aside unless it had voted for the new leader, though the voters had copied that log. | The leader says which entry it carried over last. A member whose log is no newer keeps it. | Each case of `RecoveryTest`; three failed so |

A proxy that has called, or shown a newer log, is waited for without end. One with no sign of life gets a minute, since the manual's recovery must still end by itself beside a dead machine.

**Attempts that failed.** A minute's wait for a member that had shown its log did nothing for one that had yet to start.
Keeping a log whose last entry the leader sent did not help a listener. Its copies seemed torn, but Ratis's reader had only tripped on the zeros after the last entry.

**Cost.** Beside a dead proxy, a recovery takes a minute longer, unless `--without` names it. Two more fields in a member's status, which 0.5.0 ignores.

**Left.** A proxy that gives no sign of life for that minute is the same input as a dead one.
A survivor that is away until the leader has purged the carried entries sets its files aside, and gets those entries back in the snapshot.

## A log whose voters are revoked

A proxy came back with a disk from before two others were replaced, and the new two had lost theirs. That log's voters could elect nobody, so the recovery set it aside, and began from nothing.
[The review](review-of-limits-for-0.6.0.md) refused that as a limit.

**Fix.** Once most of the newest catalog's voters answer, the first by name of those with the newest log adds an entry that names them (`VoterReplacer`). The recovery then goes on as from any log.
No leader wrote that entry, so its term is its predecessor's, one generation on. Two members that can't hear each other may both add one, and those have the same place only if their logs are the same.

| Option that lost, on paper | Why |
|---|---|
| Only copy the log, as for a listener | The copy names the revoked voters too. |
| Give the entry its predecessor's term | A member that returns later may have another entry in that very place. |
| Ask the operator before it is set aside | It would still be lost. |

The first attempt showed another flaw. A new voter that its own log or settings list without a vote gives none, so the election rested on a race. Such a member now copies the newest log too.

A model tester then saw a survivor with old settings wait for its revoked voters without end. It hears of storage's catalog and of its old log's in either order, and kept the last.
`Founders` now keeps the one with fewer revoked voters (`FoundersTest`). `Absentees` had the same flaw, and could have passed over a slow proxy with a newer log. It now keeps every catalog's names (`AbsenteesTest`).

**Tests.** `RecoveryTest.andOneWhoseOtherVotersHaveSinceBeenRevoked` was expected to fail. `evenIfItHasASnapshotAndNoVote` and two cases of `QuorumProbeTest` are new.
On real clusters, the log was kept with old and new settings, at versions 5 and 6, and with its proxy killed just after the entry. Closed answers and later revocations stood.

**Cost.** One more start of that member's ledger, about 2 s. Others with the same log set theirs aside, and get the same entries back. A survivor that runs 0.5.0 still gives its log up.

## A mistyped name

`--without` took any text, so the recovery went on waiting for the proxy that was meant. It now refuses a name that the proxy's settings neither list as a proxy nor revoke (`LedgerRecoveryTest`).
So to give up a proxy that was added later, the folder needs the newest `settings.json`, and the refusal says so.
