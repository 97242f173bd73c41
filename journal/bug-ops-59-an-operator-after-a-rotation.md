# ops-59: an operator could not be added again after a rotation

**Found by** a model tester, who followed the manual. Release 0.5.0 has it too.

**How it showed.** `cert add operator ann` said that there was already a key named `operator/ann`. The audit trail said that the certificate was issued, and her old partner key still worked.

**Cause.** A rotation leaves partner keys alone, and the command wrote its line before it tried the key.

**Fix.** In a cluster that has been rotated, the command replaces that operator's key, and revokes the old one. In any other it refuses before it writes the line.

**Test.** `ChangesTest.anOperatorWhoMissedARotationIsAddedAgainAndLosesTheOldKey`.

**Cost.** After any rotation, adding an operator whose folder is elsewhere ends that folder's partner key, even if the folder is newer than the rotation.
