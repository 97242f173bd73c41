# test-20: a test needed an open log segment on every stopped member

**Found by** CI, once. `LedgerDamageTest` stops three members and tears the last write of each. One had no open segment to tear.

**Cause.** A member takes a second to stop, and the test stops them in turn. If the leader goes first, the other two elect a new one just as the second is stopped. A new term's first entry rolls the log in two steps: Ratis closes the open segment, and then starts the next.
A member that stops between the two has no open segment. In 150 runs the logs had been rolled in 19. None stopped between the steps, so that last link is from reading Ratis, not from a repeat.

| Option | Why it lost, or won |
|---|---|
| Cut the links before stopping | No election could finish, but the test would then cover less than it did. |
| Wait for an open segment, and then stop | The roll comes during the stop. |
| **Tear whichever write would come next** | Chosen. With no open segment, that is the first write to a new one. |

**Fix.** The fault was the test's. That state is now also made on purpose, on all three members, with and without a torn write, and the ledger loses nothing in either. The test of a log that no member can read had the same race, and now hides the last segment, open or not.

**Cost.** Two more runs of about 5 s, which share their waiting with the others.
