# cover-16: a silence of some seconds left a count short at coverage 1

**Fixed for JSON, and feeds without `progress`. Open for the library.**

**Found by** reading the code, by a model. It was shown in the simulation, not on real processes.

**How it showed.** A source dropped its reports for 4 s. Phones that report every 20 s were then out for an epoch, at coverage 1.

**Cause.** Only a whole epoch without a report was a silence.

**Fix.** A scan notes in which tenths of an epoch a source's reports were made. If it had all ten, and now lacks one, that is a trouble. Like any short one, it lasts only if 1% more phones than usual fall silent.

**Found in that** by the `v-cover` tester, a model, from reading. One epoch without a hole was enough, so a client whose holes keep coming was always in trouble, and phones that switched off were missing.
Now only the first hole after a carry without any counts.

**Test.** `ShortSilenceTest`. Its `holesThatKeepComingDoNotMakeThoseWhoSwitchOffMissing` failed before that.

**Cost.** A few rows of each source are read twice. A shorter silence is not seen, nor one of a source whose times always have holes.

**What stays.** The rule was built for the library too, and failed `CoverageTest`: a feed that closes in mid-epoch leaves the same hole, and the proxies hear of its closing only after that epoch.
A feed would have to say at once that it has ended, which was not built. `ShortSilenceTest.soAreThoseOfALibraryFeed` is expected to fail.

**Also open,** shown by `v-cover` on real processes, with no test yet. A harmless hole in a JSON client's third to fifth epoch leaves `Usual.even` false until its next trouble. A later drop of 4 s then read 6,857 of 8,500 at coverage 1, where its twin without that hole read 0.80.
Evenness needs a count of its own, not the run of well epochs.
