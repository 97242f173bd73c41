# core-24: a bad sector in an open block log was refetched without end

**Found by** the `operator1` tester, a model.

**How it showed.** On an idle cluster the log grew from 18,732 to 145,460 bytes in 110 s, a whole copy at a time, and the server never became healthy.

**Cause.** A scan ended at the read error, so every later record was forgotten. Their replacements were appended behind the same sector, and forgotten in turn.

**Fix.** A scan reads a bad sector as zeros and goes on, as it does over any other damage. It throws the error at its end, unless all the records that were looked for
are found. So the error is a problem until the lost records are replaced, and they are taken back if it passes. Manifest logs are read in the same way.
After 64 bad sectors the scan gives up, as before.

**Test.** `LogRecordsTest.aBadSectorCostsOnlyTheRecordsInIt`. The simulated disks can't fail a read, so the repair as a whole is shown only by the tester's script.

**Cost.** None on a sound disk.
