package throng.proxy.phones;

import static throng.proxy.phones.PhoneEntries.WORDS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import throng.model.Epochs;
import throng.proxy.places.Visits;

/** One shard's tallier, which writes down what a {@link FollowingStandby} can't get from rows. */
public final class JournalingTallier {
  private final int shard;
  private final PhoneEntries entries;
  private final EpochScanner scanner;
  private PhoneTable table;
  private @Nullable Draft draft;

  /**
   * What one epoch did to a table.
   *
   * @param plain by name, each row that is the last of a phone whose rows were all plain
   * @param others the new entries of the other phones that were settled
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Journal(BitSet plain, long[] others, PhoneTable.State state) {}

  public JournalingTallier(int shard, BufferPool pool) {
    this.shard = shard;
    entries = new PhoneEntries(pool);
    scanner = new EpochScanner(pool);
    table =
        PhoneTable.of(
            pool,
            entries,
            new PhoneTable.State(Epochs.NONE, 0, new Standing.Totals(), Visits.NONE));
  }

  public EpochScanner.Output tally(ScanContext context, List<HeldParcel> parcels) {
    EpochScanner.Input input = new EpochScanner.Input(shard, table, parcels);
    draft = table.draft(context, input);
    EpochScanner.Output output = scanner.scan(context, List.of(input), true);
    table.free();
    table = output.shards().get(0).table();
    return output;
  }

  /** Of the last tally. */
  public Journal journal() {
    UndoLog log = Objects.requireNonNull(draft).log();
    BitSet plain = new BitSet();
    IntArrayList slots = new IntArrayList();
    for (int number = 0; number < log.size(); number++) {
      if (log.isPlain(number)) {
        plain.set((int) log.lastRow(number));
      } else {
        slots.add(log.slot(number));
      }
    }
    long[] others = new long[slots.size() * WORDS];
    int[] some = new int[PhoneBatch.SIZE];
    for (int from = 0; from < slots.size(); from += some.length) {
      int count = Math.min(some.length, slots.size() - from);
      slots.getElements(from, some, 0, count);
      entries.fetch(some, count);
      for (int i = 0; i < count; i++) {
        entries.read(some[i], others, (from + i) * WORDS);
      }
    }
    return new Journal(
        plain,
        others,
        new PhoneTable.State(table.epoch(), table.tick(), table.totals(), table.visits()));
  }
}
