package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.WORDS;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount.Use;
import throng.proxy.places.Visits;
import throng.proxy.places.WatchedPhone;

/**
 * A copy of a {@link PhoneTable} that never changes, as it goes from one proxy to another.
 *
 * @param chunks the entries, in little-endian longs
 * @param sums the pieces of its {@link TableSums}
 * @param flows the pieces of its {@link FlowSweep}; none while flows are off
 * @param arena holds the chunks
 */
public record TableImage(
    long epoch,
    int tick,
    List<ByteBuffer> chunks,
    Visits visits,
    List<long[]> sums,
    List<long[]> flows,
    BufferPool.Arena arena) {
  public static final int PHONE_BYTES = WORDS * Long.BYTES;

  /** Jackson copies a value of over 250,000 bytes twice more as it reads it. */
  private static final int CHUNK_PHONES = BufferPool.SLAB_BYTES / 2 / PHONE_BYTES;

  /** Of the table from which a draft was begun, if there is one. */
  static TableImage of(
      PhoneTable.State state, PhoneEntries entries, @Nullable Draft draft, BufferPool pool) {
    BufferPool.Arena arena = pool.arena(Use.COPIES);
    List<ByteBuffer> chunks = new ArrayList<>();
    int size = draft == null ? entries.size() : draft.baseSize();
    long[] words = new long[Math.min(size, CHUNK_PHONES) * WORDS];
    for (int first = 0; first < size; first += CHUNK_PHONES) {
      int count = Math.min(CHUNK_PHONES, size - first);
      for (int i = 0; i < count; i++) {
        entries.read(first + i, words, i * WORDS);
      }
      ByteBuffer chunk = arena.allocate(count * PHONE_BYTES);
      longs(chunk).put(words, 0, count * WORDS);
      chunks.add(chunk);
    }
    for (int number = 0; draft != null && number < draft.log().size(); number++) {
      int slot = draft.log().slot(number);
      if (slot < size) {
        LongBuffer chunk = longs(chunks.get(slot / CHUNK_PHONES));
        chunk.get(slot % CHUNK_PHONES * WORDS, words, 0, WORDS);
        draft.log().restore(number, words, 0);
        chunk.put(slot % CHUNK_PHONES * WORDS, words, 0, WORDS);
      }
    }
    FlowSweep flows = entries.flows();
    return new TableImage(
        state.epoch(),
        state.tick(),
        chunks,
        state.visits().share(),
        state.sums().pieces(),
        flows == null ? List.of() : flows.pieces(),
        arena);
  }

  public byte[] copyOfChunk(int index) {
    byte[] bytes = new byte[chunks.get(index).capacity()];
    chunks.get(index).get(0, bytes);
    return bytes;
  }

  /** Makes the table, and {@linkplain #free frees} this image. */
  public PhoneTable toTable(BufferPool pool) {
    PhoneEntries entries = new PhoneEntries(pool);
    entries.expect(chunks.stream().mapToInt(chunk -> chunk.capacity() / PHONE_BYTES).sum());
    Standing.Totals totals = new Standing.Totals();
    NewRows rows = new NewRows();
    long[] words = new long[PhoneBatch.SIZE * WORDS];
    for (ByteBuffer chunk : chunks) {
      for (LongBuffer left = longs(chunk); left.hasRemaining(); ) {
        rows.size = Math.min(PhoneBatch.SIZE, left.remaining() / WORDS);
        left.get(words, 0, rows.size * WORDS);
        Arrays.setAll(rows.ranks, i -> WatchedPhone.phone(words[i * WORDS]));
        entries.findOrAdd(rows, 0);
        for (int i = 0; i < rows.size; i++) {
          entries.writeWatch(rows.slots[i], words, i * WORDS);
          entries.writeReport(rows.slots[i], words, i * WORDS, tick + 1);
          totals.change(0, words[i * WORDS + STANDING]);
        }
      }
    }
    entries.setFlows(flows.isEmpty() ? null : FlowSweep.of(flows, pool));
    PhoneTable table =
        PhoneTable.of(
            pool,
            entries,
            new PhoneTable.State(epoch, tick, totals, TableSums.of(sums), visits.borrow()));
    free();
    pool.account().copied();
    return table;
  }

  /** Gives its memory back. Nothing may read it afterwards. */
  public void free() {
    arena.release();
    visits.release();
  }

  private static LongBuffer longs(ByteBuffer chunk) {
    return chunk.duplicate().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
  }
}
