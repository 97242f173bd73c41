package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PhoneEntries.MOTION;
import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.WORDS;
import static throng.proxy.phones.Standing.has;

import java.util.ArrayList;
import java.util.List;
import throng.cloak.CellTally;
import throng.model.Grid;

/** What one shard's epoch adds to the {@link StandingSums}, and takes from them. */
final class CountChanges {
  private static final int LAYERS_A_SOURCE = 4;

  private final Grid grid;
  private final PositionRule positions;
  private final boolean followsStandings;

  /** Whether the sealer needs to know where the phones are that have no new report. */
  private final boolean easing;

  /** An older report is not new for that purpose, since a phone that was shed has it refused. */
  private final int newFrom;

  private final SourceCounts sources = new SourceCounts();

  private final CellChanges cells;

  /**
   * The phones in cells of one source and side.
   *
   * @param carried only those with no new report. Its changes are from the whole of the same epoch.
   */
  record Layer(int source, int side, boolean carried) {}

  /** One shard's changes of a layer, which has some number among them. */
  record Dealt(Layer layer, CellChanges changes, int number) {}

  /** Unless it {@code followsStandings}, it has only the phones' news. */
  CountChanges(ScanContext context, boolean followsStandings, BufferPool pool) {
    this.followsStandings = followsStandings;
    grid = context.geography().grid();
    positions = context.positions();
    easing = context.window().eases();
    newFrom = context.window().takenOfAllFrom();
    cells = new CellChanges(TilePartitions.of(grid), pool);
  }

  SourceCounts sources() {
    return sources;
  }

  /** Takes some phones that have been settled. */
  void add(PhoneBatch batch) {
    long[] entries = batch.entries;
    int count = 0;
    for (int i = 0; i < batch.size; i++) {
      int at = i * WORDS;
      addNews(batch.news[i], batch.baseSources[i], entries, at, 1);
      long standing = entries[at + STANDING];
      long differs =
          ((standing ^ batch.oldStandings[i]) & (Standing.FLAGS | Standing.KEY))
              | (standing & Standing.BY_POSITION)
              | Integer.toUnsignedLong(high(entries[at + MOTION]) ^ batch.oldSources[i]);
      batch.chosen[count] = i;
      count += (int) (-differs >>> 63);
    }
    for (int each = 0; each < count && followsStandings; each++) {
      int i = batch.chosen[each];
      int at = i * WORDS;
      long old = batch.oldStandings[i];
      long standing = entries[at + STANDING];
      int source = high(entries[at + MOTION]);
      // Most changes leave a phone in its tile, whose count is a cache miss away.
      long same =
          has(old & standing, Standing.WITHOUT_VELOCITY)
                  && source == batch.oldSources[i]
                  && tile(old) == tile(standing)
              ? Standing.WITHOUT_VELOCITY
              : 0;
      addStanding(batch.oldSources[i], old & ~same, batch.oldPositions[i], -1);
      addStanding(source, standing & ~same, entries[at + POSITION], 1);
    }
    dealFullBlock(batch);
  }

  /**
   * Takes the {@link PlainReports} among some rows, of which so many {@code repeats} follow others.
   */
  void addPlain(NewRows rows, int repeats, PhoneBatch batch) {
    if (rows.otherCount == rows.size) {
      return;
    }
    SourceCounts.Counts counts = sources.of(rows.source);
    counts.reporting += rows.size - rows.otherCount - repeats;
    if (followsStandings) {
      addMoves(counts, rows, batch.chosen, batch.spare);
    }
    for (int i = 0; easing && i < rows.size; i++) {
      if (rows.faults[i] == 0 && rows.times[i] >= newFrom) {
        addCell(counts, rows.newStandings[i], true, -1);
      }
    }
    for (int each = 0; easing && each < repeats; each++) {
      int row = rows.repeats[each];
      if (isNew(rows.entries[PhoneEntries.TIMES][row])) {
        addCell(counts, rows.entries[STANDING][row], true, 1);
      }
    }
  }

  private void addMoves(SourceCounts.Counts counts, NewRows rows, int[] moved, long[] spare) {
    long[] old = rows.entries[STANDING];
    for (int i = 0; i < rows.size; i++) {
      spare[i] = (-((old[i] ^ rows.keys[i]) & Standing.KEY) & (rows.faults[i] - 1)) >>> 63;
    }
    int count = 0;
    for (int i = 0; i < rows.size; i++) {
      moved[count] = i;
      count += (int) spare[i];
    }
    for (int each = 0; each < count; each++) {
      spare[2 * each] = cell(counts, old[moved[each]], false, -1);
      spare[2 * each + 1] = cell(counts, rows.newStandings[moved[each]], false, 1);
    }
    cells.add(spare, 2 * count);
  }

  void addAll(PhoneEntries entries, PhoneBatch batch) {
    for (int slot = 0; slot < entries.size(); slot++) {
      addStanding(
          high(entries.word(slot, MOTION)),
          entries.word(slot, STANDING),
          entries.word(slot, POSITION),
          1);
      dealFullBlock(batch);
    }
  }

  /** Adds the news of a phone whose entry is settled, or takes it back. */
  void addNews(long news, int baseSource, long[] entries, int at, int sign) {
    if (news == PhoneNews.REPORTING && !easing) {
      sources.of(high(entries[at + MOTION])).reporting += sign;
    } else if (news != 0) {
      addRareNews(news, baseSource, entries, at, sign);
    }
  }

  private void addRareNews(long news, int baseSource, long[] entries, int at, int sign) {
    SourceCounts.Counts had = sources.of(baseSource);
    SourceCounts.Counts counts = sources.of(high(entries[at + MOTION]));
    PhoneNews.addTo(had, counts, news, sign);
    long standing = entries[at + STANDING];
    if (easing && (news & PhoneNews.REPORTING) != 0 && isNew(entries[at + PhoneEntries.TIMES])) {
      if (has(standing, Standing.IN_CELL)) {
        addCell(counts, standing, true, -sign);
      } else {
        counts
            .notCarried
            .get(side(standing))
            .addTo(positions.nearestTile(entries[at + POSITION]), -sign);
      }
    }
  }

  /** Takes the times of an entry that was settled in this epoch. */
  private boolean isNew(long times) {
    return EntryTimes.heardTime(times) >= newFrom;
  }

  private void addStanding(int source, long standing, long position, int sign) {
    SourceCounts.Counts all = sources.of(source);
    StandingCounts counts = all.standing;
    int side = side(standing);
    if (has(standing, Standing.IN_CELL)) {
      counts.phones[side] += sign;
      addCell(all, standing, false, sign);
      if (has(standing, Standing.WITHOUT_VELOCITY)) {
        counts.withoutVelocity.addTo(tile(standing), sign);
      }
    } else if (has(standing, Standing.UNPLACED)) {
      counts.phones[side] += sign;
      counts.unplaced.get(side).addTo(positions.nearestTile(position), sign);
    } else if (has(standing, Standing.EXCLUDED)) {
      counts.excluded[side] += sign;
    } else if (has(standing, Standing.GONE)) {
      addGone(counts, standing, positions.nearestTile(position), sign);
    }
  }

  private static void addGone(StandingCounts counts, long standing, int tile, int sign) {
    counts.gone += has(standing, Standing.SAMPLED) ? (long) PhoneRule.SAMPLE * sign : sign;
    if (has(standing, Standing.LAPSED | Standing.FIXLESS)) {
      (has(standing, Standing.LAPSED) ? counts.lapsed : counts.fixless).addTo(tile, sign);
    }
    if (has(standing, Standing.ABSENT) && (standing & Standing.KEY) == Standing.KEY) {
      counts.absentByTile.addTo(tile, sign);
    } else if (has(standing, Standing.ABSENT)) {
      counts.absentByKey.addTo(standing & Standing.KEY, sign);
    }
  }

  private void addCell(SourceCounts.Counts counts, long standing, boolean carried, int sign) {
    cells.add(cell(counts, standing, carried, sign));
  }

  private static long cell(SourceCounts.Counts counts, long standing, boolean carried, int sign) {
    int layer = counts.number * LAYERS_A_SOURCE + 2 * side(standing) + (carried ? 1 : 0);
    return CellChanges.of(layer, standing & Standing.KEY, sign);
  }

  private void dealFullBlock(PhoneBatch batch) {
    if (cells.hasFullBlock()) {
      cells.deal(LAYERS_A_SOURCE * sources.all().size(), batch);
    }
  }

  /** Its changes of cells by layer, which can be read until it is freed. */
  List<Dealt> deal(PhoneBatch batch) {
    sources.all().forEach(counts -> counts.standing.settle());
    int layers = LAYERS_A_SOURCE * sources.all().size();
    cells.deal(layers, batch);
    List<Dealt> dealt = new ArrayList<>();
    for (int layer = 0; layer < layers; layer++) {
      int source = sources.all().get(layer / LAYERS_A_SOURCE).source;
      if (cells.has(layer)) {
        dealt.add(new Dealt(new Layer(source, layer >> 1 & 1, (layer & 1) != 0), cells, layer));
      }
    }
    return dealt;
  }

  void free() {
    cells.free();
  }

  private int tile(long standing) {
    return CellTally.tile(grid, standing & Standing.KEY);
  }

  private static int side(long standing) {
    return has(standing, Standing.ONCE_SHED) ? StandingCounts.ONCE_SHED : StandingCounts.NEVER_SHED;
  }
}
