# cover-46: a new source is incomplete for a whole carry

**Found by** a model, from [the rules for an hour's carry](an-hours-carry.md).

**How it shows.** A new source sends a carry's backlog, so every phone is counted. It is still `settling` for the carry, which may be an hour.

**Cause.** Settling runs from the first row's arrival, and not from the oldest time that the rows cover without a hole.

**Open.** No fix has been tried. One old row must not pass for a backlog.

**Test.** `SmallSignsTest.aNewSourceThatSendsACarrysBacklogIsComplete`, which is expected to fail.
