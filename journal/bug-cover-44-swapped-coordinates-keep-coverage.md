# cover-44: swapped coordinates keep a coverage of 0.9999

**Found by** a model, while [checking the sources](checking-sources.md).

**How it shows.** A town that is new to a source comes with latitude and longitude swapped. `complete` is `false`, but `coverage` is 0.9999 for 0.5 during four epochs, and only then `null`.
If the phones were counted before the swap, no coverage is wrong.

**Cause.** The source has lost no phone that it had. For a carry, `Loss` takes refused rows for those of phones that have yet to run out.

**Open.** No fix has been tried. The rise in the source's rows could tell the two cases apart.

**Test.** `SmallSignsTest.soDoThoseOfATownThatIsNew`, which is expected to fail.
