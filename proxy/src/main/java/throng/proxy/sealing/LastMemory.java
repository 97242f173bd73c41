package throng.proxy.sealing;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import throng.model.Box;
import throng.model.ClockSource;
import throng.model.EpochCoverage.District;
import throng.model.EpochCoverage.Patch;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Headcount;
import throng.model.Manifest;
import throng.proxy.decisions.Certificates;
import throng.proxy.decisions.CoverageMemory;
import throng.proxy.decisions.CoverageMemory.DarkTile;
import throng.proxy.decisions.CoverageMemory.Source;
import throng.proxy.decisions.Decision;

/** The memory that an epoch's coverage starts from, in that epoch's own tiles. */
final class LastMemory {
  private LastMemory() {}

  static CoverageMemory of(EpochDraft draft) {
    Manifest last = draft.before().last();
    if (last == null || !(last.totals() instanceof EpochTotals.V2 totals)) {
      return CoverageMemory.NONE;
    }
    CoverageMemory memory =
        draft
            .before()
            .lastDecision()
            .map(Decision::memory)
            .orElseGet(() -> fromManifest(draft, totals, last.headcount()));
    if (totals.rules().bounds().equals(draft.rules().bounds())
        && totals.rules().version() == draft.rules().version()) {
      return memory;
    }
    Grid from = draft.parameters().grid(totals.rules());
    Grid to = draft.parameters().grid(draft.rules());
    return memory.withTiles(moved(memory.crowds(), from, to), moved(memory.dark(), from, to));
  }

  /** All that storage knows: how many phones there were, and where most of them were missing. */
  private static CoverageMemory fromManifest(
      EpochDraft draft, EpochTotals.V2 totals, Headcount headcount) {
    SortedMap<Integer, DarkTile> dark = new TreeMap<>();
    for (District part : totals.coverage().districts()) {
      for (Patch patch : part.patches()) {
        int tile = Grid.tileOfPatch(patch.patch());
        if (part.missing() > part.present()
            && patch.patch() == Grid.tilePatch(tile)
            && DarkTiles.isCrowd(patch.phones(), draft.rules())) {
          dark.put(tile, new DarkTile(patch.phones(), Epochs.NONE, Set.of(Certificates.LOST)));
        }
      }
    }
    // A replay's feeds are run again by hand, so none is waited for.
    boolean closed = draft.parameters().clock() == ClockSource.FEED;
    // Nor is any after an upgrade: that ledger is sound, and only had no list of sources.
    long heard = closed || draft.before().resumed() ? headcount.epoch() : Epochs.NONE;
    // One source stands for all, and has their certificates' number for its own.
    Source all = Source.of(Certificates.LOST, Epochs.NONE, heard, headcount.phones(), closed);
    return new CoverageMemory(
        headcount.epoch(),
        all.phones() > 0 ? List.of(all) : List.of(),
        Epochs.NONE,
        Certificates.Mark.of(draft.catalog()),
        new TreeMap<>(),
        dark);
  }

  /** Drops the tiles that are no longer served. */
  static <T> SortedMap<Integer, T> moved(SortedMap<Integer, T> tiles, Grid from, Grid to) {
    SortedMap<Integer, T> moved = new TreeMap<>();
    tiles.forEach(
        (tile, value) -> {
          Box box = from.servedTileBox(tile);
          double longitude = from.longitude(((double) box.west() + box.east()) / 2);
          double latitude = from.latitude(((double) box.south() + box.north()) / 2);
          long cell =
              to.cellAt(
                  (int) (longitude * Grid.UNITS_PER_DEGREE),
                  (int) (latitude * Grid.UNITS_PER_DEGREE));
          if (cell >= 0) {
            moved.put(to.tileOfCell(cell), value);
          }
        });
    return moved;
  }
}
