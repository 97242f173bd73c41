# est-79: an outage shortened dwell times long afterwards

**Fixed** from cluster version 8. **Found by** a tester, which is a model.

**How it showed.** Workers stayed from 08:00 to 17:10, and their feed was down from 12:00 to 12:06. The median read 5.1 hours, as complete. It now reads 9.0, which is the step that holds 9.2.

**Cause.** A place stops counting a silent phone, which ended its visit, and `complete` looks back only 4 h 15 min. Shedding did the same. So did a cluster's start, and a visit that began in an outage.

**The fix.** A visit [goes on](flows-trails.md) if its phone is next seen in the same place. A time that unseen starts can have moved is withheld (`BlindSpell`). `TrueLegsTest` and `BlindSpellTest` show those.

| Option for the unseen starts | |
|---|---|
| The gateway looks back as far as the median | That is exact for each place. But answers would expire 23 hours before their windows. |
| Leave such visits out of the median | The rest are the short ones, so it would be as wrong. |
| **The cloaker withholds the time** | It goes by a fault anywhere, of 15 minutes or more, and by a new flow place. |

**Cost.** For a day after such a fault, some dwell times of over four hours are `null` that were right. A phone that leaves and comes back while it is switched off makes one long visit.
