# core-10: Many verdicts, and a paused replay's, are `unknown`

**Found by** the `proxies` and `feeds` testers, both models.

## Too many for one answer

With 4 million phones and epochs of a minute, all 24 million verdicts were `unknown`, with no fault. A ruling has three numbers for each row that is not `counted`, and a feed asked for all of a proxy's shards at once.
The answer was over the 16 MiB that a message to a feed may have, so the feed repeated its question until it gave up.

A proxy now answers with as many shards as fit a million numbers. Feeds already asked again for shards that an answer lacked, so older ones gain too. A feed's patience now runs from the last page that it got.

One shard's ruling is still one message. It would take over 250 million uncounted rows of one feed in one epoch to fill it.

## Too old

Rulings were kept for the ledger's last 128 epochs, which a replay passes in seconds. A second replay that was paused for 45 s got `unknown`, though a minute is promised.

An epoch that leaves those 128 is now kept for the rest of its 90 s, if it is published and one of its feeds has not asked about a much later one. Keeping every epoch for 90 s would have taken memory in proportion to a replay's speed.

At most 512 such epochs are kept, oldest first. Past that, and for a parcel that never reached a holder, the verdict is still `unknown`.

## Tests

`LargeAndOldVerdictsTest`.

## Costs

A proxy keeps the verdicts of up to 512 more epochs, and a feed with many verdicts makes a call for each page. Neither was measured.
