# cover-36: a few late rows can hide many idle phones

**Found by** a model, from reading the rules. A model tester then showed it: 0 of 8,000 phones, and `true`.

**How it would show.** Under an hour's carry, a tenth of a source's phones are idle, and send under 1% of its rows. All of those rows start to come too late, or from the future.
The phones run out as if they had switched off, and `complete` stays `true`.

**Cause.** The rule for refused rows counts rows, not phones.

**Why it is no limit.** It was first listed with the losses that nobody can see. An independent reviewer, a model, pointed out that the feed sees these phones' names.

**Fix.** A feed keeps the phones whose last report was late or future, for a carry, and declares how many each tile has (`Account.refusedPhones`). A proxy does so for each JSON source.
Where they exceed what the refused rows stand for, by 1% of the counted phones, `complete` is `false` and `coverage` is `null` (`IdleRefusals`).

**What lost,** by reasoning. Holding back rows in place of phones would let one busy phone show its tile. Counting every phone that had a refused row would name nearly all of them in an hour.

**Cost.** A look-up for each report while any phone is refused, which was not timed. A feed keeps 65,536 phones at most, and a proxy 8,192 of each JSON source. A feed of 0.5.0 declares none.

**Tests.** `SmallSignsTest.idlePhonesWhoseRowsAreAllLateAreMissed`, which failed before, and `RefusedJsonTest`. `aFewLateRowsOfAnyPhonesChangeNothingUnderALongCarry` holds the other half.

**When those phones came back,** their absence counted as `carry-too-short`, so a whole source read `false` for a while.
An epoch's returns now count for nothing if the feed's refused phones fell by over half as many. That number can't fall for long, so it hides no carry that is really too short.
`ThinLossesTest.idlePhonesThatAreNoLongerLateLeaveNothingBehind` failed before, and `butPhonesThatAreAlwaysLateHideNoCarryThatIsTooShort` holds the other half.

**Still open** for JSON clients, and for a feed that is restarted as its rows are mended. No run then has the last epoch's number, and keeping it in the ledger would be a new stored fact.
`ThinLossesTest.evenIfTheirFeedIsRestarted` was expected to fail.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. A late row leaves a mark in the tables, so a phone that stops being late is no new one, whichever run sends it.
