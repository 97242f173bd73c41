package throng.storage.store;

import throng.model.Digest;

/** A block that is well formed. */
@SuppressWarnings("ArrayRecordComponent")
public record IncomingBlock(long epoch, int partition, Digest digest, byte[] bytes) {}
