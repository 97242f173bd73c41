package throng.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.client.wire.Account.Square;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Rows;
import throng.model.Box;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rules;
import throng.model.SourceStatus;

/**
 * Keeps the {@link Account}s of one part of a source. Its caller holds a lock, and says when each
 * row arrived: at {@link #NEVER} while the feed does not know the time.
 */
final class PartAccounts {
  static final long NEVER = Long.MIN_VALUE;

  private final int part;
  private final Parameters parameters;
  private final Epochs epochs;
  private final TreeMap<Long, Entry> entries = new TreeMap<>();

  /** The rows that came before the feed knew the time. They go into its first epoch. */
  private @Nullable Entry untimed;

  /** The entry that the last row went into, which saves nearly every row a look-up. */
  private Entry last = new Entry();

  private long lastFrom = Long.MAX_VALUE;
  private long lastUntil = NEVER;
  private long newestTime = NEVER;
  private long maxDelayMillis = SourceStatus.DEFAULT_MAX_DELAY_MILLIS;
  private Rules rules;
  private @Nullable Grid grid;

  private record Position(int latitude, int longitude) {}

  private static final class Range {
    long first = Long.MAX_VALUE;
    long last = NEVER;

    void add(long millis) {
      first = Math.min(first, millis);
      last = Math.max(last, millis);
    }

    @Nullable Span span() {
      return last == NEVER ? null : new Span(first, last);
    }
  }

  private static final class Entry {
    final Range arrivals = new Range();
    final Range times = new Range();
    final Multiset<Position> squares = HashMultiset.create();
    long sent;
    long refused;
    long skipped;
    long delayed;
    long holeMillis;

    Account account(long epoch, int part) {
      return new Account(
          epoch,
          part,
          sent + refused + skipped,
          refused,
          skipped,
          delayed,
          arrivals.span(),
          times.span(),
          holeMillis,
          squares.entrySet().stream().map(Entry::square).toList());
    }

    private static Square square(Multiset.Entry<Position> rows) {
      return new Square(rows.getElement().latitude, rows.getElement().longitude, rows.getCount());
    }
  }

  PartAccounts(int part, Parameters parameters, Rules rules) {
    this.part = part;
    this.parameters = parameters;
    this.rules = rules;
    epochs = parameters.epochs();
  }

  void follow(Rules now, long maxDelay) {
    if (!now.equals(rules)) {
      rules = now;
      grid = null;
    }
    maxDelayMillis = maxDelay;
  }

  /** Declares that the feed holds the part in an epoch, whether or not a row comes. */
  void hold(long epoch) {
    if (epoch != Epochs.NONE) {
      entryAt(epochs.startMillis(epoch));
    }
  }

  void sent(long arrivalMillis, long timeMillis) {
    Entry entry = arrived(arrivalMillis);
    entry.sent++;
    entry.delayed += arrivalMillis != NEVER && arrivalMillis - timeMillis > maxDelayMillis ? 1 : 0;
    addTime(entry, timeMillis);
  }

  /** A shed row shows that the part is alive. It is no loss of the part's own. */
  void shed(long arrivalMillis, long timeMillis) {
    addTime(arrived(arrivalMillis), timeMillis);
  }

  /**
   * Enters a row that was not sent.
   *
   * @param timeMillis {@link #NEVER} if its time can't be believed
   * @param latitude with {@code longitude}, as in {@link Rows}
   */
  void refused(long arrivalMillis, long timeMillis, int latitude, int longitude) {
    Entry entry = arrived(arrivalMillis);
    entry.refused++;
    if (timeMillis != NEVER) {
      addTime(entry, timeMillis);
    }
    if (latitude != Rows.NO_POSITION) {
      addSquare(entry, latitude, longitude);
    } else if (longitude != Rows.NOT_EVEN_ROUGHLY) {
      addSquare(entry, Rows.roughLatitude(longitude), Rows.roughLongitude(longitude));
    }
  }

  void skipped(long arrivalMillis, long rows) {
    arrived(arrivalMillis).skipped += rows;
  }

  /** The accounts of the epochs from one and before another. Earlier ones are forgotten. */
  List<Account> between(long from, long until) {
    while (!entries.isEmpty()
        && (entries.firstKey() < from || entries.size() > Progress.MAX_EPOCHS)) {
      entries.pollFirstEntry();
      lastUntil = NEVER;
    }
    return entries.headMap(until).entrySet().stream()
        .map(each -> each.getValue().account(each.getKey(), part))
        .toList();
  }

  private Entry arrived(long arrivalMillis) {
    if (arrivalMillis == NEVER) {
      untimed = untimed == null ? new Entry() : untimed;
      return untimed;
    }
    Entry entry = entryAt(arrivalMillis);
    entry.arrivals.add(arrivalMillis);
    return entry;
  }

  private Entry entryAt(long millis) {
    if (millis < lastFrom || millis >= lastUntil) {
      long epoch = epochs.at(millis);
      last = entries.computeIfAbsent(epoch, unused -> newEntry(millis));
      lastFrom = epochs.startMillis(epoch);
      lastUntil = epochs.endMillis(epoch);
    }
    return last;
  }

  private Entry newEntry(long millis) {
    Entry entry = untimed;
    if (entry == null) {
      return new Entry();
    }
    untimed = null;
    entry.arrivals.add(millis);
    return entry;
  }

  private void addTime(Entry entry, long timeMillis) {
    entry.times.add(timeMillis);
    if (timeMillis > newestTime) {
      long hole = newestTime == NEVER ? 0 : timeMillis - newestTime;
      entry.holeMillis = Math.max(entry.holeMillis, hole);
      newestTime = timeMillis;
    }
  }

  private void addSquare(Entry entry, int latitude, int longitude) {
    if (grid == null) {
      grid = parameters.grid(rules);
    }
    int tile =
        grid.nearestTile(
            grid.x(longitude / Grid.UNITS_PER_DEGREE), grid.y(latitude / Grid.UNITS_PER_DEGREE));
    Box square = grid.patchBox(grid.quarterPatch(tile));
    entry.squares.add(
        new Position(
            Rows.units(grid.latitude(square.south() / 2.0 + square.north() / 2.0)),
            Rows.units(grid.longitude(square.west() / 2.0 + square.east() / 2.0))));
  }
}
