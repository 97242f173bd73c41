package throng.checker.promise;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import throng.checker.evidence.Message;
import throng.checker.evidence.TimeInterval;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Parameters;
import throng.protocol.PublishProtocol.Expiry;

/**
 * Checks that nothing is expired early (P1), and that expiry marks tell storage nothing (P5). A
 * manifest's mark follows from its epoch and its parent's mark. A mark that is offered while a
 * release is stuck is that of a manifest which storage gets later.
 */
final class ExpiryCheck {
  /** What a mark that has fallen behind makes up with each manifest. */
  private static final long CATCH_UP_MILLIS = 60_000;

  /** How long a release waits before each offer. */
  private static final long STUCK_MILLIS = 20_000;

  private record Offer(Expiry expiry, long millis) {}

  private record Wait(String caller, String server, ManifestId published) {}

  private final Epochs epochs;
  private final long retentionMillis;
  private final Findings findings;
  private final List<Offer> offers = new ArrayList<>();
  private final Multiset<Wait> waits = HashMultiset.create();

  ExpiryCheck(Parameters parameters, Findings findings) {
    epochs = parameters.epochs();
    retentionMillis = parameters.retentionMillis();
    this.findings = findings;
  }

  /** {@code startMillis} is when storage first heard from a proxy. */
  void onOffer(Expiry expiry, Message message, long startMillis) {
    if (expiry.expiredBefore() > epochs.at(message.millis() - retentionMillis)) {
      findings.add(Promise.P1, "%s expires what is still to be kept", message.caller());
    }
    offers.add(new Offer(expiry, message.millis()));
    findings.count("expiries_offered", 1);
    ManifestId published = expiry.published();
    // A cut delays calls, and then passes them on together. It makes none earlier.
    int earlier = waits.add(new Wait(message.caller(), message.server(), published), 1);
    long since = epochs.endMillis(Math.max(published.epoch(), epochs.at(startMillis) - 1));
    if (message.millis() < since + (earlier + 1) * STUCK_MILLIS) {
      findings.add(Promise.P5, "%s offers %s too soon or too often", message.caller(), expiry);
    }
  }

  /**
   * Takes the manifests that storage was sent, by epoch.
   *
   * @param sentMillis when each was first sent
   * @param ledgerLost when every proxy was dead, and lost its disk
   */
  void finish(
      NavigableMap<Long, Manifest> manifests,
      Map<Long, Long> sentMillis,
      List<TimeInterval> ledgerLost) {
    manifests.values().forEach(manifest -> checkMark(manifest, manifests));
    for (Offer offer : offers) {
      long mark = offer.expiry.expiredBefore();
      // A decision never gets to storage if the ledger is lost first, or the run ends.
      boolean markKnown =
          manifests.values().stream()
              .filter(manifest -> manifest.expiredBefore() >= mark)
              .findFirst()
              .map(
                  next ->
                      next.epoch() > offer.expiry.published().epoch()
                          && (next.expiredBefore() == mark
                              || TimeInterval.anyOverlaps(
                                  ledgerLost,
                                  offer.millis,
                                  sentMillis.getOrDefault(next.epoch(), 0L))))
              .orElse(true);
      if (!markKnown || !inChain(offer.expiry.published(), manifests)) {
        findings.add(Promise.P5, "no manifest explains the offer of %s", offer.expiry);
      }
    }
  }

  private void checkMark(Manifest manifest, NavigableMap<Long, Manifest> manifests) {
    long epoch = manifest.epoch();
    long due = epochs.at(epochs.endMillis(epoch) - retentionMillis);
    Manifest parent = manifests.get(manifest.previous());
    if (manifest.expiredBefore() > due) {
      findings.add(Promise.P1, "epoch %d: its manifest expires what is still to be kept", epoch);
    } else if (parent != null) {
      long gain = 1 + Math.max(1, CATCH_UP_MILLIS / epochs.lengthMillis());
      if (manifest.expiredBefore() != Math.min(due, parent.expiredBefore() + gain)) {
        findings.add(Promise.P5, "epoch %d: its expiry mark does not follow its parent's", epoch);
      }
    }
  }

  /** The first manifest's parent is from before the run. */
  private static boolean inChain(ManifestId id, NavigableMap<Long, Manifest> manifests) {
    return manifests.values().stream()
        .anyMatch(manifest -> manifest.parent().equals(id) || manifest.id().equals(id));
  }
}
