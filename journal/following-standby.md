# A standby that follows its tallier

## The problem

Both holders of a shard scanned it in full, and the second scan was two fifths of [the tables' CPU](tables-in-place.md#the-standby).
The standby now makes its table from its own parcels and the tallier's journal, and scans only when that is late, or a takeover would be.
