package throng.proxy.phones;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import throng.client.wire.Rows;
import throng.proxy.wire.ProxyProtocol.SourceCount;

/** What a scan finds of each source, from which the sealer tells whose phones are missing. */
final class SourceCounts {
  private final Int2ObjectMap<Counts> bySource = new Int2ObjectOpenHashMap<>();
  private final CellCensus cells;

  private static final class Counts {
    long rows;
    int tenths;
    long notices;
    long phones;
    long newPhones;
    long expired;
    long absentNowhere;
    long refusedNowhere;
    final Int2IntOpenHashMap absent = new Int2IntOpenHashMap(0);
    final Int2IntOpenHashMap refused = new Int2IntOpenHashMap(0);
  }

  /** Also notes the silent phones' cells in {@code cells}. */
  SourceCounts(CellCensus cells) {
    this.cells = cells;
  }

  void addRows(HeldParcel parcel, int epochMillis) {
    Counts counts = of(parcel.source());
    counts.rows += parcel.size();
    for (int row = 0; row < parcel.size() && counts.tenths != SourceCount.ALL_TENTHS; row++) {
      int time = parcel.time(row);
      counts.tenths |=
          Rows.isNotice(time) ? 0 : 1 << (Math.floorMod(time, epochMillis) * 10 / epochMillis);
    }
  }

  /** Says that one of its rows was no report. */
  void addNotice(int source) {
    of(source).notices++;
  }

  /** The cell is negative for a phone with no position. */
  void addRefusedPhone(int source, long cell) {
    if (cell < 0) {
      of(source).refusedNowhere++;
    } else {
      of(source).refused.addTo(cells.addRefused(cell), 1);
    }
  }

  void addPhone(int source) {
    of(source).phones++;
  }

  void addExpiredPhone(int source) {
    of(source).expired++;
  }

  void addNewPhone(int source) {
    of(source).newPhones++;
  }

  /** The cell is negative for a phone with no position. */
  void addAbsentPhone(int source, long cell) {
    if (cell < 0) {
      of(source).absentNowhere++;
    } else {
      of(source).absent.addTo(cells.addAbsent(source, cell), 1);
    }
  }

  List<SourceCount> toList() {
    return bySource.int2ObjectEntrySet().stream()
        .map(
            each -> {
              Counts counts = each.getValue();
              return new SourceCount(
                  each.getIntKey(),
                  counts.rows - counts.notices,
                  counts.tenths,
                  counts.notices,
                  counts.phones,
                  counts.newPhones,
                  counts.expired,
                  counts.absent,
                  counts.refused,
                  counts.absentNowhere,
                  counts.refusedNowhere);
            })
        .toList();
  }

  private Counts of(int source) {
    return bySource.computeIfAbsent(source, (int unused) -> new Counts());
  }
}
