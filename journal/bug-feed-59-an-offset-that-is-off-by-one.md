# feed-59: a false offset that hides exactly one record loses it silently

**Open.** It was found by a model's reading of the journal, as the cost of [feed-48's last fix](bug-feed-48-a-false-offset-hides-later-batches.md).

If damage on the broker's disk moves a batch's offset by one, Kafka's consumer drops one record, and leaves a gap of one offset. Every committed transaction leaves such a gap too, so the member declares nothing.

**Test.** `HiddenRecordTest` is marked.

**To try.** Only the batches' headers tell the two apart, and the consumer hides them. A topic that has never shown a transaction could name every gap, as 0.6.0 did. No fix has been tried.
