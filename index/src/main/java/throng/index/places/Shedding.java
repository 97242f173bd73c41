package throng.index.places;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import throng.model.EpochCoverage;
import throng.model.Epochs;

/** How the share of phones that was taken changed in a window, and who came back as it rose. */
final class Shedding {
  private final VisitFlow flow;
  private final List<PlaceSample> ends = new ArrayList<>();

  /** By the epoch in which the share rose. */
  private final NavigableMap<Long, Long> retaken = new TreeMap<>();

  Shedding(Epochs epochs, PlaceHistory history, PlaceSample first, PlaceSample last) {
    long reporting = SettledHistory.REPORT_MILLIS / epochs.lengthMillis();
    flow = new VisitFlow(epochs, history);
    long most = share(first);
    PlaceSample before = first;
    Iterator<PlaceSample> later = history.between(first.epoch() + 1, last.epoch() + 1).iterator();
    while (later.hasNext()) {
      PlaceSample sample = later.next();
      if (share(sample) != share(before)) {
        ends.add(before);
      }
      long rise = Math.min(most, share(sample)) - share(before);
      if (rise > 0) {
        long until = Math.min(last.epoch(), sample.epoch() + reporting);
        long grown = peak(history, sample.epoch(), until) - before.present().stored();
        long explained = stayed(before, share(before) + rise) * rise / share(before);
        retaken.put(sample.epoch(), Math.max(0, Math.min(grown, explained)));
      }
      most = Math.max(most, share(sample));
      before = sample;
    }
    ends.add(before);
  }

  /** The last sample of each run in which the same share was taken. */
  List<PlaceSample> ends() {
    return ends;
  }

  /**
   * The visits after one sample, up to another, of phones that the window had before they were
   * shed: those by whom the phones present grew as the share rose, as far as the rise explains it.
   */
  long retaken(PlaceSample after, PlaceSample through) {
    return retaken.subMap(after.epoch(), false, through.epoch(), true).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** The stored visits after one sample, up to another, but for those who were taken again. */
  long came(PlaceSample after, PlaceSample through) {
    return Math.max(0, flow.storedArrivals(after, through) - retaken(after, through));
  }

  /** Those present who have been since a share was last taken. Only their like can come back. */
  private long stayed(PlaceSample sample, long share) {
    PlaceSample then =
        Lists.reverse(ends).stream().filter(end -> share(end) >= share).findFirst().orElseThrow();
    StoredCount present = sample.present();
    return present.blank() ? 0 : (present.stored() + present.most()) / 2 - came(then, sample);
  }

  private static long peak(PlaceHistory history, long from, long through) {
    return history
        .between(from, through + 1)
        .mapToLong(at -> at.present().stored())
        .max()
        .orElse(0);
  }

  private static long share(PlaceSample sample) {
    return Math.round(sample.admitted() * EpochCoverage.WHOLE);
  }
}
