package throng.proxy.coverage;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import throng.model.ClockSource;
import throng.model.EpochCoverage.District;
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
import throng.proxy.decisions.Ground;
import throng.proxy.sealing.EpochDraft;

/** The memory that an epoch's coverage starts from. */
public final class LastMemory {
  private LastMemory() {}

  public static CoverageMemory of(EpochDraft draft) {
    Manifest last = draft.before().last();
    if (last == null || !(last.totals() instanceof EpochTotals.V2 totals)) {
      return CoverageMemory.NONE;
    }
    return draft
        .before()
        .lastDecision()
        .map(Decision::memory)
        .orElseGet(() -> fromManifest(draft, totals, last.headcount()));
  }

  /** All that storage knows: how many phones there were, and where most of them were missing. */
  private static CoverageMemory fromManifest(
      EpochDraft draft, EpochTotals.V2 totals, Headcount headcount) {
    Grid grid = draft.parameters().grid(totals.rules());
    Map<Integer, Integer> missing = new HashMap<>();
    for (District part : totals.coverage().districts()) {
      if (part.missing() > part.present()) {
        part.patches()
            .forEach(patch -> missing.merge(patch.outer(grid), patch.phones(), Integer::sum));
      }
    }
    SortedMap<Ground, DarkTile> dark =
        Maps.transformValues(
            Crowds.ofPatches(grid, draft.rules(), missing),
            phones -> new DarkTile(phones, Epochs.NONE, Set.of(Certificates.LOST)));
    // A replay's feeds are run again by hand, so none is waited for.
    boolean closed = draft.parameters().clock() == ClockSource.FEED;
    // One source stands for all, and has their certificates' number for its own.
    Source all =
        Source.of(Certificates.LOST, Epochs.NONE, headcount.epoch(), headcount.phones(), closed);
    return new CoverageMemory(
        headcount.epoch(),
        all.phones() > 0 ? List.of(all) : List.of(),
        Epochs.NONE,
        Certificates.Mark.of(draft.catalog()),
        new TreeMap<>(),
        dark);
  }
}
