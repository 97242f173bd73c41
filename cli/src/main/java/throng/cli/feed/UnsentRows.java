package throng.cli.feed;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import throng.client.Feed;
import throng.client.Remains;
import throng.model.Epochs;

/**
 * Declares the rows that {@code feed} refuses as it reads. A replay reads far ahead of what it
 * sends, so each waits until the replay reaches its epoch.
 */
final class UnsentRows {
  /** Rows come so far out of order that those around either end lie among each other. */
  static final long DISORDER_MILLIS = 60_000;

  private static final int ORDERED_ROWS = 100;

  /** At about 110 bytes each, they take a sixteenth of the heap. Further rows are only counted. */
  private static final long MOST_KEPT = Runtime.getRuntime().maxMemory() / 1800;

  private final Epochs epochs;
  private final Consumer<Remains> declare;
  private final NavigableMap<Long, Multiset<Remains>> waiting = new TreeMap<>();
  private final long disorderEpochs;

  private long inOrder;
  private long lastRead = Epochs.NONE;
  private long reached;
  private long unwanted;
  private long newestRead = Epochs.NONE;
  private long lastPhone = Feed.NO_PHONE;

  /** Whether the last two good rows were of one phone, as in a file that is sorted by phone. */
  private boolean byPhone;

  /** How many rows have been spread over the recording. */
  private long spread;

  /** The different rows that wait. */
  private int kept;

  /** {@code declare} is run once for each row; at once, unless this is for a {@code replay}. */
  UnsentRows(boolean replay, Epochs epochs, Consumer<Remains> declare) {
    this.epochs = epochs;
    disorderEpochs = DISORDER_MILLIS / epochs.lengthMillis();
    this.declare = declare;
    reached = replay ? Epochs.NONE : Long.MAX_VALUE;
  }

  /** Notes the epoch of each row that has one, and is wanted. */
  void read(long phone, long epoch) {
    long step = lastRead == Epochs.NONE ? 0 : Math.abs(epoch - lastRead);
    inOrder = step <= disorderEpochs ? inOrder + 1 : 0;
    // In a file that is in no order of time, a row's neighbours say nothing of it.
    for (long rows = inOrder > ORDERED_ROWS ? unwanted : 0; rows > 0; rows--) {
      addTo(lastRead, Remains.NOTHING);
    }
    unwanted = 0;
    lastRead = epoch;
    newestRead = Math.max(newestRead, epoch);
    byPhone = phone == lastPhone;
    lastPhone = phone;
  }

  /**
   * Notes a row that is so far beyond {@code --from} or {@code --to}. One that lies among wanted
   * rows has a wrong clock, and its phone is missing. The rest of a longer recording is no loss.
   */
  void addUnwanted(long beyondMillis) {
    unwanted += lastRead != Epochs.NONE && beyondMillis > DISORDER_MILLIS ? 1 : 0;
  }

  /**
   * Adds a row to its own epoch, if that is one of the recording's. Otherwise it goes by the last
   * row that had one, unless the order of the rows is that of their phones.
   *
   * @param span the recording's, as far as it is known
   */
  void add(Remains row, Span span) {
    long own = row.timeMillis() == Remains.NO_TIME ? Epochs.NONE : epochs.at(row.timeMillis());
    if (own != Epochs.NONE
        && (span.contains(own) || (span.isEmpty() && own - disorderEpochs <= newestRead))) {
      addTo(own, row);
    } else if (byPhone && row.phone() != lastPhone && !span.isEmpty()) {
      addTo(span.first() + spread++ % (span.last() - span.first() + 1), row);
    } else {
      addTo(lastRead, row);
    }
  }

  private void addTo(long epoch, Remains row) {
    if (epoch <= reached) {
      declare.accept(row);
      return;
    }
    Multiset<Remains> rows = waiting.computeIfAbsent(epoch, unused -> LinkedHashMultiset.create());
    kept += rows.add(kept < MOST_KEPT ? row : Remains.NOTHING, 1) == 0 ? 1 : 0;
  }

  void reach(long epoch) {
    reached = Math.max(reached, epoch);
    while (!waiting.isEmpty() && waiting.firstKey() <= reached) {
      Multiset<Remains> rows = waiting.pollFirstEntry().getValue();
      kept -= rows.elementSet().size();
      rows.forEach(declare);
    }
  }
}
