package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.WORDS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongToIntFunction;
import throng.client.wire.Rows;

/**
 * What one epoch did to a shard's table, as far as its parcels don't show that. With it a standby
 * makes the table and the verdicts, and runs no rule. See {@code journal/following-standby.md}.
 */
public final class Journal {
  /** Beside a row's verdict: its phone had only {@link PlainReports}, and this is the last. */
  static final int PLAIN = 0x80;

  private static final int CHUNK_BYTES = BufferPool.PAGE_BYTES;

  /** One of this size is no load on any link, however few rows it is of. */
  private static final int SMALL_BYTES = 256;

  private final List<ByteBuffer> chunks = new ArrayList<>();
  private final BufferPool.Arena arena;

  /**
   * A journal's parts.
   *
   * @param tick and {@code size} are the new table's, for the standby to check its own by
   * @param marks a byte for each row, as {@link RowOutcomes} numbers them
   * @param visits the changes among the named places
   * @param entries those of the other phones that were settled
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Contents(int tick, int size, byte[] marks, byte[] visits, LongBuffer entries) {}

  /** Starts with no chunks. */
  public Journal(BufferPool pool) {
    arena = pool.arena();
  }

  /** One that is larger than its parcels costs about as much to send as it saves. */
  static long bytesWorthSending(int rows) {
    return Math.max(SMALL_BYTES, (long) rows * Rows.BYTES);
  }

  /** Of a closed draft, unless it would be too large. */
  static Optional<Journal> of(
      PhoneTable table,
      Draft draft,
      PhoneEntries entries,
      byte[] verdicts,
      long mostBytes,
      BufferPool pool) {
    IntArrayList others = markPlain(draft, verdicts);
    byte[] visits = draft.visits().changes();
    long bytes =
        4L * Integer.BYTES
            + verdicts.length
            + visits.length
            + (long) others.size() * TableImage.PHONE_BYTES;
    if (bytes > mostBytes) {
      return Optional.empty();
    }
    ByteBuffer all = ByteBuffer.allocate((int) bytes).order(ByteOrder.LITTLE_ENDIAN);
    all.putInt(table.tick()).putInt(table.size());
    all.putInt(verdicts.length).put(verdicts).putInt(visits.length).put(visits);
    gather(entries, others, all.asLongBuffer());
    Journal journal = new Journal(pool);
    for (int at = 0; at < all.capacity(); at += CHUNK_BYTES) {
      journal.add(all.slice(at, Math.min(CHUNK_BYTES, all.capacity() - at)));
    }
    return Optional.of(journal);
  }

  /** Gives the slots of the phones that no mark explains. */
  private static IntArrayList markPlain(Draft draft, byte[] marks) {
    UndoLog log = draft.log();
    LongToIntFunction rows = draft.rows().numbers();
    IntArrayList others = new IntArrayList();
    for (int number = 0; number < log.size(); number++) {
      if (log.isPlain(number)) {
        marks[rows.applyAsInt(log.lastRow(number))] |= (byte) PLAIN;
      } else {
        others.add(log.slot(number));
      }
    }
    return others;
  }

  private static void gather(PhoneEntries entries, IntArrayList slots, LongBuffer into) {
    int[] some = new int[Math.min(PhoneBatch.SIZE, slots.size())];
    long[] words = new long[some.length * WORDS];
    for (int from = 0; from < slots.size(); from += some.length) {
      int count = Math.min(some.length, slots.size() - from);
      slots.getElements(from, some, 0, count);
      entries.fetch(some, count);
      for (int i = 0; i < count; i++) {
        entries.read(some[i], words, i * WORDS);
      }
      into.put(words, 0, count * WORDS);
    }
  }

  /** Copies in the next chunk. */
  public void add(ByteBuffer chunk) {
    chunks.add(arena.allocate(chunk.capacity()).put(0, chunk, 0, chunk.capacity()));
  }

  public int chunks() {
    return chunks.size();
  }

  public byte[] copyOfChunk(int index) {
    byte[] bytes = new byte[chunks.get(index).capacity()];
    chunks.get(index).get(0, bytes);
    return bytes;
  }

  /** Gives its memory back. Nothing may read it afterwards. */
  public void free() {
    arena.release();
  }

  Contents read() {
    ByteBuffer all =
        ByteBuffer.allocate(chunks.stream().mapToInt(ByteBuffer::capacity).sum())
            .order(ByteOrder.LITTLE_ENDIAN);
    chunks.forEach(chunk -> all.put(chunk.duplicate()));
    all.flip();
    return new Contents(all.getInt(), all.getInt(), bytes(all), bytes(all), all.asLongBuffer());
  }

  private static byte[] bytes(ByteBuffer from) {
    byte[] bytes = new byte[from.getInt()];
    from.get(bytes);
    return bytes;
  }
}
