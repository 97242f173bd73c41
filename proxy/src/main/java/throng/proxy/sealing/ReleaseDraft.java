package throng.proxy.sealing;

import com.google.common.primitives.ImmutableLongArray;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shards;
import throng.cloak.Cloak;
import throng.cloak.Cloaked;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.PlaceCount;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.places.VisitLog;
import throng.proxy.wire.Arrivals;
import throng.proxy.wire.ProxyProtocol.Tallied;

/**
 * All that goes into one attempt's release. Making the release from it is pure, and slow enough to
 * be done off the loop.
 *
 * @param tallies none if the epoch is a gap
 */
public record ReleaseDraft(
    long epoch,
    long attempt,
    @Nullable Manifest previous,
    List<byte[]> previousBlocks,
    List<Tallied> tallies,
    ImmutableLongArray digests,
    int wholeShards,
    int newestPlace,
    VisitLog visits) {
  /** With each decision the expiry mark moves at most an epoch and this, so it can't jump. */
  private static final long CATCH_UP_MILLIS = 60_000;

  /** A release, with what stays in the proxies' memory. */
  public record Outcome(
      Release release, Arrivals arrivals, long counted, long sparse, long duplicates) {}

  Outcome seal(Parameters parameters) {
    Cloaked cloaked =
        Cloak.apply(parameters, tallies.stream().map(Tallied::tally).toList(), epochBefore());
    List<byte[]> blocks =
        tallies.isEmpty()
            ? List.of()
            : Partitions.split(parameters.grid(), epoch, cloaked.objects()).stream()
                .map(block -> block.encode(parameters.k()))
                .toList();
    Arrivals arrivals =
        visits.arrivals(
            epoch,
            attempt,
            newestPlace,
            tallies.stream().map(Tallied::visits).toList(),
            cloaked.tiles());
    List<PlaceCount> places = visits.counts(arrivals);
    Manifest manifest =
        new Manifest(
            epoch,
            previous == null ? Epochs.NONE : previous.epoch(),
            previous == null ? Digest.NONE : Digest.of(previous.encode()),
            blocks.stream().map(Digest::of).toList(),
            cloaked.rest(),
            tallies.isEmpty() ? 0 : wholeShards,
            Shards.COUNT,
            expiryMark(parameters),
            places);
    return new Outcome(
        new Release(new Decision(manifest, attempt, digests, cloaked.tiles()), blocks),
        arrivals,
        cloaked.counted(),
        cloaked.sparse(),
        tallies.stream().mapToLong(Tallied::duplicates).sum());
  }

  /** What the ledger released for the epoch just before, so that every sealer starts alike. */
  private @Nullable CloakedObjects epochBefore() {
    return previous == null || previous.epoch() != epoch - 1 || previousBlocks.isEmpty()
        ? null
        : Partitions.join(previousBlocks.stream().map(Block::decode).toList());
  }

  private long expiryMark(Parameters parameters) {
    Epochs epochs = parameters.epochs();
    long due = epochs.at(epochs.endMillis(epoch) - parameters.retentionMillis());
    if (previous == null) {
      return due;
    }
    long step = 1 + Math.max(1, CATCH_UP_MILLIS / epochs.lengthMillis());
    return Math.min(due, previous.expiredBefore() + step);
  }
}
