package throng.proxy.places;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.Consumer;
import throng.model.Input;
import throng.model.Output;

/**
 * The phones that one step saw come into places and go from them, for flows. That follows from each
 * phone's own reports, whether or not the place counts it.
 */
public final class Sightings {
  static final Sightings NONE = new Sightings(new long[0], new long[0]);

  private static final int PLACE_SHIFT = Integer.SIZE + 3;
  private static final long CAME = 4L << Integer.SIZE;
  private static final long LOST = 2L << Integer.SIZE;
  private static final long PROVED = 1L << Integer.SIZE;

  private final long[] phones;
  private final long[] records;

  /** What a phone did. */
  public enum Kind {
    CAME,
    /** It was seen elsewhere. */
    LEFT,
    /** It fell silent, and may be there still. */
    LOST
  }

  /**
   * One of them.
   *
   * @param proved whether one that went had stayed for the place's {@code min_stay}
   * @param silentSeconds for how long one that is lost has had no report that stands
   */
  public record Sighting(long phone, int place, Kind kind, boolean proved, int silentSeconds) {}

  private Sightings(long[] phones, long[] records) {
    this.phones = phones;
    this.records = records;
  }

  /** By phone, and then by place. */
  public void forEach(Consumer<Sighting> action) {
    for (int i = 0; i < phones.length; i++) {
      long record = records[i];
      Kind kind = (record & CAME) != 0 ? Kind.CAME : (record & LOST) != 0 ? Kind.LOST : Kind.LEFT;
      action.accept(
          new Sighting(
              phones[i],
              (int) (record >>> PLACE_SHIFT),
              kind,
              (record & PROVED) != 0,
              (int) record));
    }
  }

  /** If there are none it writes nothing, as release 0.7.0 does. So they must come last. */
  void write(Output out) {
    for (int i = 0; i < phones.length; i++) {
      out.unsigned(phones[i]).unsigned(records[i]);
    }
  }

  static Sightings read(Input in) {
    Builder all = new Builder(true);
    while (in.remaining() > 0) {
      all.add(in.unsigned(), in.unsigned());
    }
    return all.build();
  }

  /** Takes them in any order. */
  static final class Builder {
    private static final int BYTES_A_SIGHTING = 16;

    /** In its phone's trail, which takes the sighting's place once the table is kept. */
    private static final int BYTES_A_VISIT = 8;

    private static final int BYTES_A_TRAIL = 40;

    private final boolean wanted;
    private final LongArrayList phones = new LongArrayList();
    private final LongArrayList records = new LongArrayList();

    /** How many phones have been sighted. A step gives each one's sightings together. */
    private long trails;

    Builder(boolean wanted) {
      this.wanted = wanted;
    }

    void came(long phone, int place) {
      add(phone, (long) place << PLACE_SHIFT | CAME);
    }

    void left(long phone, int place, boolean proved) {
      add(phone, (long) place << PLACE_SHIFT | (proved ? PROVED : 0));
    }

    void lost(long phone, int place, boolean proved, long silentSeconds) {
      long seconds = Math.min(Integer.MAX_VALUE, silentSeconds);
      add(phone, (long) place << PLACE_SHIFT | LOST | (proved ? PROVED : 0) | seconds);
    }

    private void add(long phone, long record) {
      if (wanted) {
        trails += phones.isEmpty() || phones.topLong() != phone ? 1 : 0;
        phones.add(phone);
        records.add(record);
      }
    }

    /** The most that they will add to the heap, with the trails that flows make of them. */
    long addedBytes() {
      return Math.max(
          (long) phones.size() * BYTES_A_SIGHTING,
          (long) phones.size() * BYTES_A_VISIT + trails * BYTES_A_TRAIL);
    }

    /** Empties this. */
    Sightings build() {
      Sightings built = new Sightings(phones.toLongArray(), records.toLongArray());
      for (LongArrayList list : List.of(phones, records)) {
        list.clear();
        list.trim();
      }
      LongArrays.radixSort(built.phones, built.records);
      return built;
    }
  }
}
