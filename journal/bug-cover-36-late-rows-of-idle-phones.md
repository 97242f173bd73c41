# cover-36: a few late rows can hide many idle phones

**Found by** a model, from reading the rules. A model tester then showed it: 0 of 8,000 phones, and `true`.

**How it would show.** Under an hour's carry, a tenth of a source's phones are idle, and send under 1% of its rows. All of those rows start to come too late, or from the future.
The phones run out as if they had switched off, and `complete` stays `true`.

**Cause.** The rule for refused rows counts rows, not phones.

**Why it is no limit.** It was first listed with the losses that nobody can see. An independent reviewer, a model, pointed out that the feed sees these phones' names.
A feed could declare how many different phones it refused.

**Partly fixed.** If those phones are over 15% of their source, `complete` turns `null` once so many have run out.
`SmallSignsTest.idlePhonesWhoseRowsAreAllLateAreMissed` has fewer, and is expected to fail.

**Until then,** set the source's `min-phones`.
