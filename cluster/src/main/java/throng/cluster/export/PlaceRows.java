package throng.cluster.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.IntFunction;
import throng.model.Epochs;
import throng.model.PlaceBlock;
import throng.model.PlaceCount;
import throng.model.VisitorLadder;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * The rows of {@code dump --places}. Version 1's fill the first four columns.
 *
 * @param names by a place's id; empty for one that is not wanted
 * @param onlyVersionOne whether the other columns are left out, as no row will fill them
 */
record PlaceRows(CsvWriter csv, Epochs epochs, IntFunction<String> names, boolean onlyVersionOne) {
  private static final int VERSION_ONE_COLUMNS = 4;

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
        "memory_from");
  }

  void write(StoredEpoch stored) {
    long slot = epochs.slot(stored.summary().epoch());
    for (PlaceCount count : stored.summary().places()) {
      String name = names.apply(count.place());
      for (int back = 0; !name.isEmpty() && back < count.newSince().size(); back++) {
        String visitors = count.newSince().get(back).toString();
        row(start(slot), name, start(slot - back), visitors, "", "", "", "", "", "");
      }
    }
    stored.placeBlocks().forEach(block -> write(slot, block));
  }

  private void write(long slot, PlaceBlock block) {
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
      row(inSlot, name, "", "", epoch, present, visits, "", depth, memory);
      for (int rung = 0; rung < entry.visitors().length(); rung++) {
        String visitors = Integer.toString(entry.visitors().get(rung));
        row(inSlot, name, start(starts[rung]), "", epoch, "", "", visitors, depth, memory);
      }
    }
  }

  private void row(String... fields) {
    csv.writeRecord(onlyVersionOne ? Arrays.copyOf(fields, VERSION_ONE_COLUMNS) : fields);
  }

  private static String start(long slot) {
    return Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS).toString();
  }
}
