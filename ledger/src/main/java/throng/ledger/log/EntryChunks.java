package throng.ledger.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Cuts entries into Raft entries, and puts them together again.
 *
 * <pre>
 * entry's id (8 bytes) | entry's length (4) | chunk's offset (4) | up to 1 MiB of the entry
 * </pre>
 *
 * <p>A leader writes one entry's chunks in a row, so at most one entry is ever unfinished, and
 * anything but its next chunk abandons it.
 */
public final class EntryChunks {
  static final int CHUNK_BYTES = 1 << 20;
  private static final int HEADER = Long.BYTES + 2 * Integer.BYTES;

  private @Nullable ByteBuffer unfinished;
  private long unfinishedId;

  /** The chunks share the entry's bytes. The id need only differ from its neighbours'. */
  public static List<ByteString> cut(long id, byte[] entry) {
    List<ByteString> chunks = new ArrayList<>();
    for (int offset = 0; offset == 0 || offset < entry.length; offset += CHUNK_BYTES) {
      ByteBuffer header = ByteBuffer.allocate(HEADER).putLong(id).putInt(entry.length);
      int length = Math.min(CHUNK_BYTES, entry.length - offset);
      chunks.add(
          ByteString.copyFrom(header.putInt(offset).array())
              .concat(UnsafeByteOperations.unsafeWrap(entry, offset, length)));
    }
    return chunks;
  }

  /** Returns the entry that this chunk completes, if any. */
  byte @Nullable [] add(ByteString chunk) {
    ByteBuffer header = chunk.substring(0, HEADER).asReadOnlyByteBuffer();
    long id = header.getLong();
    int length = header.getInt();
    int offset = header.getInt();
    ByteBuffer entry = offset == 0 ? ByteBuffer.allocate(length) : unfinished;
    unfinished = null;
    if (entry == null || (offset > 0 && (id != unfinishedId || offset != entry.position()))) {
      return null;
    }
    chunk.substring(HEADER).copyTo(entry);
    if (!entry.hasRemaining()) {
      return entry.array();
    }
    unfinished = entry;
    unfinishedId = id;
    return null;
  }

  boolean betweenEntries() {
    return unfinished == null;
  }

  void abandon() {
    unfinished = null;
  }
}
