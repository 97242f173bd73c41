package throng.checker.promise;

import com.google.common.collect.Iterables;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Partitions;
import throng.model.Placement;
import throng.protocol.AnchoredRead;
import throng.protocol.Slice;

/**
 * Checks that what a proxy asks of storage tells it nothing (P5). An empty ledger may read the
 * blocks of places that a stored manifest names, and that is all.
 */
final class ReadBackCheck {
  private record Read(ManifestId anchor, int partition) {}

  private final long epochMillis;
  private final Findings findings;
  private final Set<Read> reads = new HashSet<>();

  ReadBackCheck(long epochMillis, Findings findings) {
    this.epochMillis = epochMillis;
    this.findings = findings;
  }

  /** Throws unless the call is for one block of places, of its anchor's own epoch. */
  void onBlocks(AnchoredRead<List<Slice>> call) {
    Slice slice = Iterables.getOnlyElement(call.request());
    long epoch =
        slice.span() * (Placement.SPAN_MILLIS / epochMillis) + slice.epochs().nextSetBit(0);
    if (!Partitions.holdsPlaces(slice.partition())
        || slice.epochs().cardinality() != 1
        || epoch != call.anchor().epoch()) {
      throw new IllegalArgumentException("a read of " + slice);
    }
    reads.add(new Read(call.anchor(), slice.partition()));
  }

  /** Takes the manifests that storage was sent, by epoch. */
  void finish(Map<Long, Manifest> manifests) {
    for (Read read : reads) {
      if (!isOfItsAnchor(read, manifests)) {
        findings.add(Promise.P5, "a proxy asked storage what it may not: %s", read);
      }
    }
  }

  /** The anchor was sent, or ends the hours that were written before the run, with one block. */
  private static boolean isOfItsAnchor(Read read, Map<Long, Manifest> manifests) {
    Manifest sent = manifests.get(read.anchor.epoch());
    return sent == null
        ? read.partition == Partitions.FIRST_OF_PLACES
            && manifests.values().stream().anyMatch(next -> next.parent().equals(read.anchor))
        : sent.id().equals(read.anchor) && sent.blocks().containsKey(read.partition);
  }
}
