# cover-46: a new source is incomplete for a whole carry

**Found by** a model, from [the rules for an hour's carry](an-hours-carry.md).

**How it shows.** A new source sends a carry's backlog, so every phone is counted. It is still `settling` for the carry, which may be an hour.

**Cause.** Settling runs from the first row's arrival, and not from the oldest time that the rows cover without a hole.

**Fix.** Once five epochs show how the rows usually come, `Opening` looks back. If the first rows had no hole, and 90% of that density, the source settles from the time that every part reaches back to.
It needs cluster version 6. A backlog that is thinner, as on a morning, gets no shortcut.

**Tests.** `SmallSignsTest.aNewSourceThatSendsACarrysBacklogIsComplete` failed before. `butNotIfThatHasOnly` has four backlogs that must not pass.

A model tester showed that the first fix, which judged the source's density, let one part's backlog speak for another's single old row: 2,501 of 9,000 read `true`.
Each part is now judged alone. `onePartsBacklogDoesNotSpeakForAnothers` failed before.
