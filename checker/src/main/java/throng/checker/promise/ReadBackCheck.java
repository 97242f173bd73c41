package throng.checker.promise;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Placement;
import throng.protocol.AnchoredRead;
import throng.protocol.ReadProtocol.Range;
import throng.protocol.Slice;

/**
 * Checks that what a proxy asks of storage tells it nothing (P5). A proxy may read back one epoch:
 * that of the headcount in a manifest that storage gets, once that is half an hour old.
 */
final class ReadBackCheck {
  private static final long WAIT_MILLIS = 1_800_000;

  private record Read(ManifestId anchor, long from, long to, long millis) {}

  private final long epochMillis;
  private final Findings findings;
  private final Set<Read> reads = new HashSet<>();

  ReadBackCheck(long epochMillis, Findings findings) {
    this.epochMillis = epochMillis;
    this.findings = findings;
  }

  void onSummaries(AnchoredRead<Range> call, long millis) {
    reads.add(new Read(call.anchor(), call.request().from(), call.request().to(), millis));
  }

  void onBlocks(AnchoredRead<List<Slice>> call, long millis) {
    for (Slice slice : call.request()) {
      long first = slice.span() * (Placement.SPAN_MILLIS / epochMillis);
      reads.add(
          new Read(
              call.anchor(),
              first + slice.epochs().nextSetBit(0),
              first + slice.epochs().length(),
              millis));
    }
  }

  /** Takes the manifests that storage was sent, by epoch. */
  void finish(Map<Long, Manifest> manifests) {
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
}
