package throng.checker.promise;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import throng.checker.evidence.Message;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Partitions;
import throng.model.Placement;
import throng.protocol.AnchoredRead;
import throng.protocol.ReadProtocol.Range;
import throng.protocol.Slice;

/**
 * Checks that what a proxy asks of storage tells it nothing (P5). A proxy may read back one epoch:
 * that of the headcount in a manifest that storage gets, once that is half an hour old. It reads
 * the summary, and then each partition of cells in turn, so that which it reads is no choice. An
 * empty ledger may also read the blocks of places that a stored manifest names.
 */
final class ReadBackCheck {
  private static final long WAIT_MILLIS = 1_800_000;

  private record Read(ManifestId anchor, long from, long to, long millis) {}

  private record PlacesRead(Read read, int partition) {}

  /** The summary is step 0, and the partitions follow. */
  private record Step(String caller, ManifestId anchor, int number) {}

  private record Asked(Step step, String server) {}

  private final long epochMillis;
  private final List<Integer> partitions;
  private final Findings findings;
  private final Set<Read> reads = new HashSet<>();
  private final Set<PlacesRead> placesRead = new HashSet<>();
  private final Multiset<Step> steps = HashMultiset.create();
  private final Multiset<Asked> asked = HashMultiset.create();

  ReadBackCheck(long epochMillis, List<Integer> partitions, Findings findings) {
    this.epochMillis = epochMillis;
    this.partitions = partitions;
    this.findings = findings;
  }

  void onSummaries(AnchoredRead<Range> call, Message message) {
    reads.add(
        new Read(call.anchor(), call.request().from(), call.request().to(), message.millis()));
    steps.add(new Step(message.caller(), call.anchor(), 0));
  }

  /** Throws unless the call is the next step of a reading. */
  void onBlocks(AnchoredRead<List<Slice>> call, Message message) {
    if (call.request().size() != 1) {
      throw new IllegalArgumentException("a read of " + call.request().size() + " slices");
    }
    Slice slice = Iterables.getOnlyElement(call.request());
    long first = slice.span() * (Placement.SPAN_MILLIS / epochMillis);
    Read read =
        new Read(
            call.anchor(),
            first + slice.epochs().nextSetBit(0),
            first + slice.epochs().length(),
            message.millis());
    if (Partitions.holdsPlaces(slice.partition())) {
      placesRead.add(new PlacesRead(read, slice.partition()));
      return;
    }
    reads.add(read);
    int before = partitions.indexOf(slice.partition());
    Step step = new Step(message.caller(), call.anchor(), before + 1);
    // A reading may ask several servers, but each only once.
    int earlier = asked.add(new Asked(step, message.server()), 1);
    if (slice.isEmpty()
        || earlier >= steps.count(new Step(message.caller(), call.anchor(), before))) {
      throw new IllegalArgumentException("a read out of turn, of " + slice);
    }
    steps.add(step);
  }

  /** Takes the manifests that storage was sent, by epoch. */
  void finish(Map<Long, Manifest> manifests) {
    for (PlacesRead places : placesRead) {
      if (!isOfItsAnchor(places, manifests)) {
        findings.add(Promise.P5, "a proxy asked storage what it may not: %s", places);
      }
    }
    for (Read read : reads) {
      Manifest anchor = manifests.get(read.anchor.epoch());
      if (anchor == null
          || !anchor.id().equals(read.anchor)
          || read.from != anchor.headcount().epoch()
          || read.to != read.from + 1
          || read.millis < read.to * epochMillis + WAIT_MILLIS) {
        findings.add(Promise.P5, "a proxy asked storage what it may not: %s", read);
      }
    }
  }

  /** The anchor was sent, or ends the hours that were written before the run, with one block. */
  private static boolean isOfItsAnchor(PlacesRead places, Map<Long, Manifest> manifests) {
    Read read = places.read;
    Manifest sent = manifests.get(read.anchor.epoch());
    return read.from == read.anchor.epoch()
        && read.to == read.from + 1
        && (sent == null
            ? places.partition == Partitions.FIRST_OF_PLACES
                && manifests.values().stream().anyMatch(next -> next.parent().equals(read.anchor))
            : sent.id().equals(read.anchor) && sent.blocks().containsKey(places.partition));
  }
}
