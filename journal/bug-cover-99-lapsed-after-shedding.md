# cover-99: a sound source read `lapsed` after heavy shedding

**Found by** two runs of twice the capacity, on [separate machines](where-the-time-goes.md#the-second-round). **It is fixed in virtual time.** Those runs were not repeated.

**How it showed.** A source of 60 million phones was shed to about a third for five minutes, beside one of 240 million, which then stopped and was retired.
Within 30 s the count was within 1% of what it had been. But answers were `false` with no `coverage` until 140 s after the retiring, and `source list` said that up to 69% of the first source were missing, as `lapsed`.

**Cause.** The lapsed phones were the retired source's. A phone that has come back from a silence is expected for four such silences, and the scan summed those by tile for all senders together.
The judge took off a guess at the retired ones: that they lay like all other phones, but in no town that was lapsing already. What was left was blamed on the only source that remained.
`ScatteredLapsesTest.evenWhereTheyWereTooManyOrShed` shows the same signs, with and without shedding. That this was the cause on the large cluster is inferred: its first source had all its phones, so they can't have been the ones that were out.

**A wrong guess.** The 69% was about the share that had been shed, so phones that are taken in again were thought to pass for ones that had run out. The tables forget a shed phone, so it returns as a new one.

**Fix.** The tables sum lapsed phones by sender and tile, as they do missing ones. The ledger lists the senders that are of no source while the tables have phones of theirs, and the scan leaves theirs out. The guess is deleted.

**Cost.** One list of tiles for each sender that has lapsed phones, within a proxy. No message grows but the scan's terms, by at most 2,048 senders. The scan hears of a retiring an epoch late.
