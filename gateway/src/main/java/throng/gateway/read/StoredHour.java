package throng.gateway.read;

import java.lang.ref.WeakReference;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.index.estimate.AreaEstimator;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.Coverage;
import throng.model.EpochTotals;
import throng.model.ManifestPart;
import throng.model.Partitions;
import throng.model.VaguePhones;
import throng.protocol.EpochSummary;
import throng.protocol.PackedSummaries;

/** What long questions need of a finished hour's manifests, in about a kilobyte. Thread-safe. */
public final class StoredHour {
  private static final int HEAP_BYTES = 900;
  private static final int BYTES_PER_CHANGE = 110;

  /** The parts that a place's sums do not read, or that {@link #ofAll} allows for. */
  private static final List<ManifestPart<?>> MAY_DIFFER =
      List.of(
          ManifestPart.COMPLETENESS,
          ManifestPart.BOUNDED_COMPLETENESS,
          ManifestPart.DOUBTED_COMPLETENESS,
          ManifestPart.VAGUE_PHONES,
          ManifestPart.NO_VELOCITY_PATCHES,
          ManifestPart.IN_BLANK_TILES,
          ManifestPart.FLOWS,
          ManifestPart.CATALOG);

  private final long span;
  private final int packedBytes;
  private final boolean regular;
  private final boolean needsSpills;
  private final @Nullable ReferenceFrame frame;
  private final BitSet present;
  private final Map<Integer, PlaceHour> places = new HashMap<>();
  private final @Nullable EpochTotals ofAll;

  /** The items of a batch all need them at about the same time. */
  private volatile WeakReference<List<EpochSummary>> unpacked = new WeakReference<>(null);

  /** An hour whose summaries are too large to come in one piece. */
  StoredHour(long span) {
    this.span = span;
    packedBytes = 0;
    regular = false;
    needsSpills = false;
    frame = null;
    present = new BitSet();
    ofAll = null;
  }

  StoredHour(ReferenceFrames frames, long span, PackedSummaries packed) {
    this.span = span;
    packedBytes = packed.size();
    List<RulesRun> runs = RulesRun.split(frames, packed.unpack());
    regular = runs.size() <= 1;
    RulesRun run = runs.size() == 1 ? runs.get(0) : null;
    needsSpills = run != null && run.needsSpills();
    frame = run == null ? null : run.frame();
    present = run == null ? new BitSet() : run.offsetsIn(span);
    ofAll = run == null ? null : ofAll(run.present());
    if (run != null) {
      findPlaces(run.present(), span * frames.epochsPerSpan());
    }
  }

  public long span() {
    return span;
  }

  /** False if it must be read epoch by epoch, as when the rules change within it. */
  public boolean isRegular() {
    return regular;
  }

  /** That of all its epochs, if it is regular and not all gap. */
  public Optional<ReferenceFrame> frame() {
    return Optional.ofNullable(frame);
  }

  /** The epochs that are not gaps, counted from its first. The caller must not change it. */
  public BitSet present() {
    return present;
  }

  public int packedBytes() {
    return packedBytes;
  }

  /**
   * Totals that can stand for every epoch's in the sum of a named place's whole hour. There are
   * none if its coverage differs from epoch to epoch, or from place to place.
   */
  public Optional<EpochTotals> totalsOfAll() {
    return Optional.ofNullable(ofAll);
  }

  /** The summaries of the epochs that are not gaps. */
  public List<EpochSummary> summaries(PackedSummaries packed) {
    List<EpochSummary> known = unpacked.get();
    if (known == null) {
      known = packed.unpack().stream().filter(summary -> !summary.gap()).toList();
      unpacked = new WeakReference<>(known);
    }
    return known;
  }

  boolean needsSpills() {
    return needsSpills;
  }

  Optional<PlaceHour> places(int partition) {
    return Optional.ofNullable(places.get(partition));
  }

  int heapBytes() {
    return HEAP_BYTES
        + places.values().stream()
            .mapToInt(hour -> BYTES_PER_CHANGE * (2 + hour.conditions().size()))
            .sum();
  }

  private void findPlaces(List<EpochSummary> summaries, long first) {
    List<Integer> seen = List.of();
    for (EpochSummary summary : summaries) {
      if (!summary.partitions().equals(seen)) {
        seen = summary.partitions();
        seen.stream()
            .filter(Partitions::holdsPlaces)
            .forEach(
                partition ->
                    places.computeIfAbsent(
                        partition, absent -> PlaceHour.of(partition, span, first, summaries)));
      }
    }
  }

  /** A sum keeps only the lowest share of phones with a position, so that alone may differ. */
  private static @Nullable EpochTotals ofAll(List<EpochSummary> summaries) {
    EpochTotals least = summaries.get(0).totals();
    Coverage coverage = least.overall();
    for (EpochSummary summary : summaries) {
      EpochTotals totals = summary.totals();
      if (summary.districts() > 0
          || !totals.overall().equals(coverage)
          || !totals.parts().agreesBesides(MAY_DIFFER, least.parts())
          || AreaEstimator.admitted(totals) != AreaEstimator.admitted(least)) {
        return null;
      }
      if (VaguePhones.of(totals).placedShare() < VaguePhones.of(least).placedShare()) {
        least = totals;
      }
    }
    return least;
  }
}
