# cover-132: a doubt about a village holds for any area around it

**Found by** a model's review of why `complete` keeps breaking. No short count reads `true` by it.

**How it shows.** A village has 400 rows with no id, or 400 phones that switch off in a deploy. Its city of 300,000 reads `false`, or `null`.

**Cause.** An area takes the worst state of any patch that it touches. Missing and lapsed phones are weighed against the area's own, but a state is not.

**Fix.** From cluster version 8, a patch may have a *doubt*: a state, and the number of phones that it concerns. An area adds up the doubts of all patches that it touches, each in full.
The worst of their states holds if those phones are over 1% of the area's, or over 2% with its missing ones. The area's are only those of the patches that it holds whole, as for `missing`.
So a small area beside the village reads what it did, and no area reads worse. The limit is half of the promised 2%, since the size is a noisy guess.

| Doubt | Its size |
|---|---|
| An awaited town | What it lacked when its phones were last given up |
| Rows with no id | The phones that they stand for |
| The phones that a closed run has left behind | Their number |
| A sender that has fallen | By how many each patch has shrunk |

Each is worked out from numbers that are held back already, so there is no new draw, and it is at least k.

**These have no size, and still hold for any area that touches their ground:**

- A silent sender's ground, and a deserted town. Nothing is heard of a crowd that gathers there, so a size would let a short count read `true`.
- A source that is known to lack 1% of its phones. The checker demands `false` of it.
- A whole source that has fallen, is settling, or has lost its tables; and an upgrade's. `RandomFeedsTest` has a marked case for lost tables.

**Options that lost.** These were reasoned, and not built.

| Option | Why not |
|---|---|
| Add the doubted phones to `missing` | A guess would read `false` with a `coverage`, where `null` is honest |
| A town's size is its old number less its present one | A stadium that has emptied would weigh as its whole crowd, and blank its city |
| Let a parent's number include its children's | It is one more set of differences of noisy numbers, and the sum is as easy |

**A wrong guess.** I took each doubt's ground for right. But a village whose lack showed was counted again among its parents' thin ground, so the whole service area was awaited too. The timer had ended that within 20 s, and hidden it.
A child that shows a lack is now left out of its parent's thin ground.

**Cost.** While a doubt has a size, the epoch lists the phones of every district, and of the patches beside the doubted one. A patch takes 8 more bytes in a gateway. An epoch with no such doubt is stored as before.
An area that cuts its districts gets no credit for their phones, so it may still be doubted for under 1%.

**Tests.** `SmallFaultsTest`, in which `aLackIsWeighedByItsShareAndNeverForgotten` is seeded and holds both laws. `OnePhoneTest` compares the new fields, and has two lives in which the moved phone is part of a size.
`PatchScanTest` holds the checker's sum to the gateway's, in 2,000 random areas.

**Measured,** in virtual time and on new seeds. In `HealthyLivesTest`'s lives 100 to 105, none of 390 whole epochs was `false` or `null`.
Of 25 seeds of `RandomFeedsTest`, 1000 and 1010 fail: an epoch near a restart of the proxies has no `coverage`, as in cover-133. Of six of `RandomLivesTest`, 1006 fails: a whole town has a `coverage` of 0.966, as in cover-67. All three fail without these rules too.

`PromisesIT` ran once, on cores that others kept full. `coverageShowsWhatAnOverloadSheds` failed, with a `coverage` of 0.164 in an epoch that had counted 99%. That was neither traced nor run again. The other cases passed.
What a sized doubt costs the judge and a gateway at a country's size has not been timed.
