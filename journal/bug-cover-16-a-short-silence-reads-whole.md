# cover-16: a silence of some seconds left a count short at coverage 1

**Found by** reading the code, by a model. It was shown in the simulation, not on real processes.

**How it showed.** A source dropped its reports for 4 s. Phones that report every 20 s were then out for an epoch: a fifth of the town, at coverage 1.

**Cause.** Only a whole epoch without a report was a silence.

**Fix.** A scan notes in which tenths of an epoch a source's reports were made. If it had all ten, and now lacks one, that is a trouble. Like any short one, it lasts only if 1% more phones than usual fall silent.

**Test.** `ShortSilenceTest`.

**Cost.** A few rows of each source are read twice. A shorter silence is not seen, nor one of a source whose times always have holes.
