package throng.cluster.export;

import com.google.common.collect.ObjectArrays;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.PlaceBlock;
import throng.model.PlaceCount;
import throng.model.PlaceNotes;
import throng.model.VisitorLadder;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.EpochSummary;

/**
 * The rows of {@code dump --places}. Each version of the counts has added columns.
 *
 * @param names by a place's id; empty for one that is not wanted
 * @param excluded by a place's id, the share of it that was excluded in an epoch; empty for none
 * @param columns how many are written: those that the newest version among the rows fills
 */
record PlaceRows(
    CsvWriter csv,
    Epochs epochs,
    IntFunction<String> names,
    BiFunction<Integer, EpochSummary, String> excluded,
    int columns) {
  private static final int VERSION_ONE_COLUMNS = 4;
  private static final int UNNOTED_COLUMNS = 10;
  static final int ALL_COLUMNS = 22;

  static int columnsOf(EpochTotals totals) {
    if (totals instanceof EpochTotals.V2) {
      return totals.estimator() == 0 ? UNNOTED_COLUMNS : ALL_COLUMNS;
    }
    return VERSION_ONE_COLUMNS;
  }

  void writeHeader() {
    row(
        "slot",
        "place",
        "since",
        "new_visitors",
        "epoch",
        "present",
        "visits",
        "visitors",
        "depth",
        "memory_from",
        "settled",
        "with_uncounted",
        "spent",
        "with_at_edge",
        "with_edge_visits",
        "returns_0m",
        "returns_5m",
        "returns_15m",
        "returns_1h",
        "returns_5h",
        "returns_25h",
        "excluded");
  }

  void write(StoredEpoch stored) {
    long slot = epochs.slot(stored.summary().epoch());
    for (PlaceCount count : stored.summary().places()) {
      String name = names.apply(count.place());
      for (int back = 0; !name.isEmpty() && back < count.newSince().size(); back++) {
        String visitors = count.newSince().get(back).toString();
        row(start(slot), name, start(slot - back), visitors);
      }
    }
    stored.placeBlocks().forEach(block -> write(stored.summary(), block));
  }

  private void write(EpochSummary summary, PlaceBlock block) {
    long slot = epochs.slot(summary.epoch());
    String inSlot = start(slot);
    String epoch = epochs.start(block.epoch()).toString();
    String memory = epochs.start(block.since()).toString();
    long[] starts = VisitorLadder.starts(slot + 1);
    for (PlaceBlock.Entry entry : block.entries()) {
      String name = names.apply(entry.place());
      if (name.isEmpty()) {
        continue;
      }
      String depth = Integer.toString(entry.depth());
      String present = Integer.toString(entry.present());
      String visits = Integer.toString(entry.visits());
      String[] counts = {inSlot, name, "", "", epoch, present, visits, "", depth, memory};
      String share = excluded.apply(entry.place(), summary);
      markedRow(share, ObjectArrays.concat(counts, notes(entry.notes()), String.class));
      for (int rung = 0; rung < entry.visitors().length(); rung++) {
        String visitors = Integer.toString(entry.visitors().get(rung));
        markedRow(
            share, inSlot, name, start(starts[rung]), "", epoch, "", "", visitors, depth, memory);
      }
    }
  }

  private static String[] notes(@Nullable PlaceNotes notes) {
    return notes == null
        ? new String[0]
        : Stream.concat(
                Stream.of(
                    notes.settled(),
                    notes.withUncounted(),
                    notes.spent(),
                    notes.withAtEdge(),
                    notes.withEdgeVisits()),
                notes.returns().asList().stream())
            .map(Object::toString)
            .toArray(String[]::new);
  }

  private void markedRow(String share, String... fields) {
    row(ObjectArrays.concat(Arrays.copyOf(fields, ALL_COLUMNS - 1), share));
  }

  /** The columns after the fields are empty. */
  private void row(String... fields) {
    csv.writeRecord(Arrays.copyOf(fields, columns));
  }

  private static String start(long slot) {
    return Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS).toString();
  }
}
