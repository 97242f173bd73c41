package throng.rivals.tables;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.EntryTimes;
import throng.proxy.phones.Eviction;

/**
 * The last report of each phone of one shard, as of one epoch. It never changes, so an attempt to
 * seal that loses leaves no trace. It is sorted, so making the next one reads and writes memory in
 * order. See {@code journal/phone-tables.md}.
 *
 * <pre>
 * An entry is four little-endian longs:
 * 0  the phone's rank ({@link throng.proxy.phones.HeldParcel#rank})
 * 1  latitude (high half), longitude (low half)
 * 2  source (high half), speed (16 bits), heading (16 bits)
 * 3  the time of that position (high 25 bits), and of its newest report with or without one (25
 *    bits), in milliseconds from the epoch's middle; whether a row with no fix has come since (1 bit);
 *    for how many more seconds it is expected back if it runs out (13 bits)
 * </pre>
 */
public final class SortedTable {
  static final int WORDS = 4;
  static final int RANK = 0;
  static final int POSITION = 1;
  static final int MOTION = 2;
  static final int TIMES = 3;

  private static final int CHUNK_WORDS = 1 << 15;

  private final long epoch;
  private final List<ByteBuffer> chunks;
  private final SortedVisits visits;
  private final BufferPool.Arena arena;

  /** It takes over the arena, which holds the chunks. */
  public SortedTable(
      long epoch, List<ByteBuffer> chunks, SortedVisits visits, BufferPool.Arena arena) {
    this.epoch = epoch;
    this.chunks = List.copyOf(chunks);
    this.visits = visits;
    this.arena = arena;
  }

  public long epoch() {
    return epoch;
  }

  public SortedVisits visits() {
    return visits;
  }

  /**
   * The same table, with its visits {@linkplain SortedVisits#afresh afresh}. It takes over the
   * arena.
   */
  SortedTable forgettingVisitors() {
    return new SortedTable(epoch, chunks, visits.afresh(), arena);
  }

  Eviction eviction() {
    int standing = 0;
    LongStream.Builder others = LongStream.builder();
    for (Cursor entry = cursor(); entry.words[entry.at + RANK] != Cursor.END; entry.advance()) {
      long times = entry.words[entry.at + TIMES];
      if (EntryTimes.stands(EntryTimes.fixTime(times))) {
        standing++;
      } else {
        others.add(times);
      }
    }
    return Eviction.of(standing, others.build());
  }

  public int size() {
    return chunks.stream().mapToInt(chunk -> chunk.capacity() / Long.BYTES / WORDS).sum();
  }

  /** Gives its memory back. Nothing may read it afterwards. */
  public void free() {
    arena.release();
  }

  /** Walks the entries of some chunks in order. The current one is {@code words[at..at + 3]}. */
  static final class Cursor {
    /** The rank after the last entry. */
    static final long END = Long.MAX_VALUE;

    final long[] words;
    int at;

    private final List<ByteBuffer> chunks;
    private int nextChunk;
    private int limit;

    Cursor(List<ByteBuffer> chunks) {
      this.chunks = chunks;
      words = new long[chunks.isEmpty() ? WORDS : chunks.get(0).capacity() / Long.BYTES];
      load();
    }

    void advance() {
      at += WORDS;
      if (at == limit) {
        load();
      }
    }

    private void load() {
      at = 0;
      if (nextChunk == chunks.size()) {
        words[RANK] = END;
      } else {
        ByteBuffer chunk = chunks.get(nextChunk++).duplicate().order(ByteOrder.LITTLE_ENDIAN);
        limit = chunk.capacity() / Long.BYTES;
        chunk.asLongBuffer().get(words, 0, limit);
      }
    }
  }

  Cursor cursor() {
    return new Cursor(chunks);
  }

  /** Takes entries in rising order of rank. */
  static final class Builder {
    private final BufferPool.Arena arena;
    private final List<ByteBuffer> chunks = new ArrayList<>();
    private final long[] words;
    private int size;

    Builder(BufferPool pool, int mostEntries) {
      arena = pool.arena();
      words = new long[(int) Math.min(CHUNK_WORDS, (long) WORDS * Math.max(1, mostEntries))];
    }

    void add(long rank, long position, long motion, long times) {
      words[size + RANK] = rank;
      words[size + POSITION] = position;
      words[size + MOTION] = motion;
      words[size + TIMES] = times;
      size += WORDS;
      if (size == words.length) {
        flush();
      }
    }

    SortedTable build(long epoch, SortedVisits visits) {
      if (size > 0) {
        flush();
      }
      return new SortedTable(epoch, chunks, visits, arena);
    }

    private void flush() {
      ByteBuffer chunk = arena.allocate(size * Long.BYTES);
      chunk.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(words, 0, size);
      chunks.add(chunk);
      size = 0;
    }
  }
}
