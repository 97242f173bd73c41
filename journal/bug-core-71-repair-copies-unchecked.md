# core-71: repair copied a segment that two servers held alike, unchecked

**Found by** a review of release 0.7.0, by a model. It was [read and not run](review-of-towns-repair-and-sheets.md#a-segment-that-two-servers-hold-alike).

**How it showed.** Two keepers held the same wrong segment, with sound checksums and the right last manifest. An emptied third took it, so all three copies were wrong, and nothing could tell.

**Cause.** To refill sooner, 0.7.0 skipped the check against the signed manifests when a second server gave the same digest. One bug in compaction gives two servers the same wrong bytes.

**Fix.** Every copied segment is decoded and checked, as in 0.6.0. The call for digests is gone; a server of 0.7.0 that is refused it checks too.

**Test.** `RepairTest.aWrongSegmentThatTwoServersHoldAlikeIsNotCopied`, which failed first. It replaces a test that each segment was compared with another server's.

**Cost.** A refill decodes every segment again. That is the cause of [storage's higher CPU in the city](cost-of-0.8.0.md). The check [now takes under half as long](checking-segments-faster.md).
