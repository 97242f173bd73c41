package throng.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Account.Span;
import throng.client.wire.Account.Tile;
import throng.client.wire.Rows;
import throng.model.Box;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rules;
import throng.model.Source;

/**
 * Keeps the {@link Account}s of one part of a source. Its caller holds a lock, and says when each
 * row arrived: at {@link #NEVER} while the feed does not know the time.
 */
final class PartAccounts {
  static final long NEVER = Long.MIN_VALUE;

  /** Rows come out of order, so among a run's first the newest time jumps with no hole. */
  private static final int FIRST_ROWS = 50;

  /** So many of the oldest of those may be stragglers, with no hole after them. */
  private static final int STRAGGLERS = 4;

  /** In place of a tile, for all excluded ground. */
  private static final long EXCLUDED = Long.MIN_VALUE;

  private final int part;
  private final Parameters parameters;
  private final ExclusionFollower exclusions;
  private final Epochs epochs;
  private final TreeMap<Long, Entry> entries = new TreeMap<>();

  /** The rows that came before the feed knew the time. They go into its first epoch. */
  private @Nullable Entry untimed;

  /** The entry that the last row went into, which saves nearly every row a look-up. */
  private Entry last = new Entry();

  private long lastFrom = Long.MAX_VALUE;
  private long lastUntil = NEVER;
  private long newestTime = NEVER;
  private long timedRows;

  /** The times of the first rows of a part that was taken over, in order; null for any other. */
  private @Nullable List<Long> firstTimes;

  /** The part was taken over, and has had no fresh row since. */
  private boolean catchingUp;

  private boolean awaited;
  private boolean scattered;
  private boolean used;
  private long maxDelayMillis = Source.DEFAULT_MAX_DELAY_MILLIS;
  private Rules rules;
  private @Nullable Grid grid;

  static final class TileRows {
    final int latitude;
    final int longitude;
    long refused;
    long backlog;

    TileRows(Grid grid, int tile) {
      Box box = grid.servedTileBox(tile);
      latitude = Rows.units(grid.latitude(box.south() / 2.0 + box.north() / 2.0));
      longitude = Rows.units(grid.longitude(box.west() / 2.0 + box.east() / 2.0));
    }

    TileRows(int latitude, int longitude) {
      this.latitude = latitude;
      this.longitude = longitude;
    }

    void add(boolean ofBacklog) {
      backlog += ofBacklog ? 1 : 0;
      refused += ofBacklog ? 0 : 1;
    }

    Tile tile() {
      return new Tile(latitude, longitude, refused, backlog);
    }
  }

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

    /** By {@link Grid#globalTile}, since the service area may widen while the entry is open. */
    final Map<Long, TileRows> tiles = new HashMap<>();

    long received;
    long refused;
    long skipped;
    long delayed;
    long silenceMillis;
    long holeMillis;
    long leftOut;
    boolean awaited;
    boolean scattered;
    boolean used;
    List<Account.Crowd> refusedPhones = List.of();

    /** Null while it is out of date. The feed compares finished accounts many times a second. */
    @Nullable Account made;

    Account account(long epoch, int part) {
      if (made == null) {
        made =
            new Account(
                epoch,
                part,
                received,
                refused,
                skipped,
                delayed,
                arrivals.span(),
                silenceMillis,
                times.span(),
                holeMillis,
                tiles.values().stream().map(TileRows::tile).toList(),
                leftOut,
                awaited,
                scattered,
                refusedPhones,
                used);
      }
      return made;
    }
  }

  PartAccounts(int part, Parameters parameters, Rules rules, ExclusionFollower exclusions) {
    this.exclusions = exclusions;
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

  /** Forgets the rows' times, since another feed has read the part meanwhile. */
  void restart() {
    newestTime = NEVER;
    timedRows = 0;
    firstTimes = new ArrayList<>();
    catchingUp = true;
  }

  /** Declares that the feed holds the part in an epoch, whether or not a row comes. */
  void hold(long epoch) {
    if (epoch != Epochs.NONE) {
      entryAt(epochs.startMillis(epoch));
    }
  }

  /** Sets {@link Account#refusedPhones}. */
  void declare(long epoch, List<Account.Crowd> refusedPhones) {
    Entry entry = entryAt(epochs.startMillis(epoch));
    entry.refusedPhones = refusedPhones;
    entry.made = null;
  }

  /** Sets {@link Account#awaited} and {@link Account#scattered}, from the newest epoch on. */
  void describe(boolean nowAwaited, boolean nowScattered) {
    awaited = nowAwaited;
    scattered = nowScattered;
    if (!entries.isEmpty()) {
      described(entries.lastEntry().getValue());
    }
  }

  /** Sets {@link Account#used}. */
  void noteUsed() {
    used = true;
    describe(awaited, scattered);
  }

  private Entry described(Entry entry) {
    if (entry.awaited != awaited || entry.scattered != scattered || entry.used != used) {
      entry.used = used;
      entry.awaited = awaited;
      entry.scattered = scattered;
      entry.made = null;
    }
    return entry;
  }

  /** Enters a good row, even if it is shed: bad ones are entered whichever phones they are of. */
  void sent(long arrivalMillis, long timeMillis) {
    Entry entry = arrived(arrivalMillis, timeMillis);
    entry.received++;
    entry.delayed += arrivalMillis != NEVER && arrivalMillis - timeMillis > maxDelayMillis ? 1 : 0;
    // A new reader starts at the last commit. If it is back in the present by the epoch's end, its
    // old rows have kept nobody out. Half leaves room for rows that are out of order.
    if (catchingUp && arrivalMillis != NEVER && arrivalMillis - timeMillis <= maxDelayMillis / 2) {
      catchingUp = false;
      entry.delayed = 0;
      entry.tiles.values().forEach(tile -> tile.backlog = 0);
    }
  }

  /** A row that is outside or excluded is no loss of the part's, but shows that it is alive. */
  void leftOut(long arrivalMillis, long timeMillis) {
    arrived(arrivalMillis, timeMillis).leftOut++;
  }

  /**
   * Enters a row that was not sent.
   *
   * @param lateMillis its time if it was refused as late, and otherwise {@link #NEVER}
   * @param latitude with {@code longitude}, as in {@link Rows}
   * @return its tile, if it has one that is not excluded
   */
  @Nullable TileRows refused(long arrivalMillis, long lateMillis, int latitude, int longitude) {
    Entry entry = arrived(arrivalMillis, lateMillis);
    boolean backlog = lateMillis != NEVER && newestTime - lateMillis <= maxDelayMillis;
    if (latitude != Rows.NO_POSITION && exclusions.excludes(latitude, longitude)) {
      entry
          .tiles
          .computeIfAbsent(EXCLUDED, unused -> new TileRows(Rows.NO_POSITION, 0))
          .add(backlog);
      return null;
    }
    entry.received++;
    entry.delayed += backlog ? 1 : 0;
    entry.refused += backlog ? 0 : 1;
    if (latitude != Rows.NO_POSITION) {
      return place(entry, backlog, latitude, longitude);
    } else if (longitude != Rows.NOT_EVEN_ROUGHLY && longitude != Rows.NO_FIX) {
      return place(entry, backlog, Rows.roughLatitude(longitude), Rows.roughLongitude(longitude));
    }
    return null;
  }

  void skipped(long arrivalMillis, long rows) {
    Entry entry = arrived(arrivalMillis, NEVER);
    entry.received += rows;
    entry.skipped += rows;
  }

  /** The accounts of the epochs from one and before another. Earlier ones are forgotten. */
  List<Account> between(long from, long until, int maxEpochs) {
    while (!entries.isEmpty() && (entries.firstKey() < from || entries.size() > maxEpochs)) {
      entries.pollFirstEntry();
      lastUntil = NEVER;
    }
    return entries.headMap(until).entrySet().stream()
        .map(each -> each.getValue().account(each.getKey(), part))
        .toList();
  }

  private Entry arrived(long arrivalMillis, long timeMillis) {
    Entry entry;
    if (arrivalMillis == NEVER) {
      untimed = untimed == null ? new Entry() : untimed;
      entry = untimed;
    } else {
      entry = entryAt(arrivalMillis);
      entry.silenceMillis = Math.max(entry.silenceMillis, jump(entry.arrivals.last, arrivalMillis));
      entry.arrivals.add(arrivalMillis);
    }
    if (timeMillis != NEVER) {
      long time = arrivalMillis == NEVER ? timeMillis : Math.min(timeMillis, arrivalMillis);
      if (++timedRows > FIRST_ROWS) {
        entry.holeMillis = Math.max(entry.holeMillis, jump(newestTime, time));
      } else if (firstTimes != null) {
        firstTimes.add(time);
        Collections.sort(firstTimes);
        entry.holeMillis = longestGap(firstTimes, Math.min(time, entry.times.first));
      }
      entry.times.add(time);
      newestTime = Math.max(newestTime, time);
    }
    entry.made = null;
    return entry;
  }

  /** Of those that end at some time or later. */
  private static long longestGap(List<Long> times, long fromMillis) {
    return IntStream.range(STRAGGLERS + 1, times.size())
        .filter(at -> times.get(at) >= fromMillis)
        .mapToLong(at -> times.get(at) - times.get(at - 1))
        .max()
        .orElse(0);
  }

  private static long jump(long from, long to) {
    return from == NEVER ? 0 : to - from;
  }

  private Entry entryAt(long millis) {
    if (millis < lastFrom || millis >= lastUntil) {
      long epoch = epochs.at(millis);
      last = entries.computeIfAbsent(epoch, unused -> described(newEntry(millis)));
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

  private @Nullable TileRows place(Entry entry, boolean backlog, int latitude, int longitude) {
    if (grid == null) {
      grid = parameters.grid(rules);
    }
    int tile = grid.nearestTileTo(longitude, latitude);
    TileRows rows = entry.tiles.get(grid.globalTile(tile));
    if (rows == null) {
      if (entry.tiles.size() >= Account.MAX_TILES - 1) {
        return null;
      }
      rows = new TileRows(grid, tile);
      entry.tiles.put(grid.globalTile(tile), rows);
    }
    rows.add(backlog);
    return rows;
  }
}
