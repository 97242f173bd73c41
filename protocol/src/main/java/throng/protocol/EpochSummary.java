package throng.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.NoVelocityPatches;
import throng.model.Partitions;
import throng.model.PlaceCount;
import throng.model.PositionDoubt;
import throng.model.legacy.EpochCoverage;

/**
 * What a reader needs of a {@link Manifest}: about 5 bytes on the wire, in place of hundreds.
 *
 * @param partitions those that have a block, in order; none in a gap
 */
public record EpochSummary(long epoch, List<Integer> partitions, EpochTotals totals) {
  static final VarintCodec<List<EpochSummary>> WIRE =
      new VarintCodec<>(SummaryCodec::write, SummaryCodec::read);

  public static EpochSummary of(Manifest manifest) {
    return new EpochSummary(
        manifest.epoch(), SummaryCodec.shared(manifest.blocks().keySet()), manifest.totals());
  }

  /** Those of some encoded manifests. */
  public static List<EpochSummary> ofEncoded(List<byte[]> manifests) {
    List<EpochSummary> summaries = new ArrayList<>(manifests.size());
    List<Integer> same = List.of();
    for (byte[] manifest : manifests) {
      EpochSummary next = Manifest.skim(manifest, EpochSummary::new);
      same = next.partitions.equals(same) ? same : next.partitions;
      summaries.add(new EpochSummary(next.epoch, same, next.totals));
    }
    return summaries;
  }

  public boolean gap() {
    return partitions.isEmpty();
  }

  /** Whether a partition has a block. */
  public boolean has(int partition) {
    return Collections.binarySearch(partitions, partition) >= 0;
  }

  public List<Integer> cellPartitions() {
    return partitions.stream().filter(Partitions::holdsCells).toList();
  }

  /** The coverage of the whole service area. */
  public double coverage() {
    return totals.overallCoverage();
  }

  /** How many districts and patches its coverage lists. */
  public int districts() {
    if (!(totals instanceof EpochTotals.V2 second)) {
      return 0;
    }
    int listed = totals.completeness().map(Completeness::listed).orElse(0);
    for (EpochCoverage.District district : second.coverage().districts()) {
      listed += 1 + district.patches().size();
    }
    return listed;
  }

  /** How many patches and regions all its parts list, which its size follows. */
  public int listed() {
    PositionDoubt doubt = PositionDoubt.of(totals);
    return districts()
        + NoVelocityPatches.of(totals).surplus().size()
        + doubt.squares().size()
        + doubt.crowds().size();
  }

  /** Version 1's place counts. Later versions have theirs in blocks. */
  public List<PlaceCount> places() {
    return totals instanceof EpochTotals.V1 first ? first.places() : List.of();
  }

  /** This, with version 1's counts of only those places whose ids are wanted. */
  public EpochSummary withPlaces(IntPredicate wanted) {
    if (!(totals instanceof EpochTotals.V1 first) || first.places().isEmpty()) {
      return this;
    }
    List<PlaceCount> kept = places().stream().filter(count -> wanted.test(count.place())).toList();
    return new EpochSummary(
        epoch,
        partitions,
        new EpochTotals.V1(first.rest(), first.wholeShards(), first.shards(), kept));
  }
}
