# cover-90: a feed that died during the upgrade was forgotten

**Found** on real processes: a cluster of release 0.6.0 with nine sources, upgraded node by node under load. Each faulty source had 9,000 phones, and a town of 500 or 700.

| The town's feed | After `upgrade finish`, the town read 0 and |
|---|---|
| One of two unnamed feeds, dead before the upgrade. 0.6.0 had said `false`. | `false` for five epochs, and then `true` for good |
| The same, dead while the releases were mixed | The same |
| Replaced by a new feed that lacked it | `true` |
| Of 0.6.0, dead after the finish, beside another that was replaced later | `true` once the other was replaced |
| A JSON part, dead while the releases were mixed | `true` for two epochs |

**Cause.** Until the finish no table knows a phone's sender, so phones that ran out before it are charged to nobody. Only the source's number was left, and it could lack 5% and more, as after lost tables.
`UpgradesTest`'s town was an eighth of its source. And the old id passed for a sender that had run for a carry, so a stated part got `max-delay` to start in.

| Option | Finding |
|---|---|
| Hold every source to its last complete number | That may be hours old, so it needs 2% a minute, which excuses any town |
| Say `null` until the operator confirms each source | Every healthy upgrade would need a step |
| **Wait for the towns of 0.6.0's last census** | Chosen. They are in the ledger already, and held back. |

**Fix.** `OldTown` keeps each such tile `null` until half its phones have come through senders that name themselves. A source that is known to lack a feed may lack 2%, and not 5%. A stated part is overdue at once.

**Cost.** A tile whose crowd really halves between the first upgraded proxy and the last upgraded feed is `null` until it is back, or until `source retire`. A smaller loss in that time, or one too thin for any tile to show, is unseen unless a feed is known to be lacking.
