# test-19: A phone that stood on a place's corner was taken for a leak

**Found by** `chaos` with seed 7104, which said that the settings files and the ledger's log held a phone's position.

**Cause.** The search for leaks looks for every position that a phone reported. One report was, to the centimetre, a corner of the station's outline, which those files rightly hold. The run's record shows that one match.

**Fix.** The corners of the places that the cluster starts with are public before any report is sent, so they are left out of the search. Every other position is searched for as before.

**Test.** `LeakCheckTest.passesAPlacesCornerOnWhichAPhoneStoodButNoOtherPosition`.

**Cost.** None.
