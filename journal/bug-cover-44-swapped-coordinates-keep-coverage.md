# cover-44: swapped coordinates keep a coverage of 0.9999

**Found by** a model, while [checking the sources](checking-sources.md).

**How it shows.** A town that is new to a source comes with latitude and longitude swapped. `complete` is `false`, but `coverage` is 0.9999 for 0.5 during four epochs, and only then `null`.
If the phones were counted before the swap, no coverage is wrong.

**Cause.** The source has lost no phone that it had. For a carry, `Loss` takes refused rows for those of phones that have yet to run out.

**Fix.** The baseline keeps how many rows the source's phones send (cluster version 6). Bad rows of counted phones replace good ones.
If over half of the bad rows come on top instead, they are copies or of other phones, and `coverage` is `null`. A backlog after a pause is exempt.

**Test.** `SmallSignsTest.soDoThoseOfATownThatIsNew` failed before.
