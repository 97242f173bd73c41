package throng.proxy.publishing;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import throng.model.Manifest;
import throng.proxy.decisions.LedgerEntry;
import throng.proxy.decisions.LedgerEntry.NothingLost;
import throng.proxy.decisions.LedgerEntry.Resume;
import throng.proxy.decisions.LedgerEntry.StartOver;
import throng.proxy.decisions.LedgerState;

/** The entries that bring a ledger's epochs in line with those that storage has shown. */
final class LostHistory {
  private LostHistory() {}

  /**
   * Goes on from a later manifest than the ledger's. Or from an earlier one, if most servers hold
   * others than the ledger has decided: they will refuse all that it has yet to publish. Or from
   * any, after a recovery, if storage has notice of an unpublished epoch: that may have been of
   * another release.
   */
  static Optional<LedgerEntry> resumption(LedgerState now, StorageSurvey survey) {
    Manifest newest = survey.newest();
    boolean inDoubt = now.recovered() && survey.noticed() > now.published();
    if (newest != null
        && (newest.epoch() > now.lastEpoch() || (inDoubt && now.mayResumeFrom(newest)))) {
      return Optional.of(new Resume(newest));
    }
    Map<String, Manifest> others = Maps.filterValues(survey.heads(), now::lacks);
    return survey.isMajority(others.keySet())
        ? others.values().stream().max(Comparator.comparingLong(Manifest::epoch)).map(Resume::new)
        : Optional.<LedgerEntry>of(new StartOver()).filter(first -> inDoubt && now.mayStartOver());
  }

  /**
   * A recovery ends in a gap up to the present. Under the feed clock that would take the next epoch
   * that is fed, and without a notice no decision that was lost can have left.
   */
  static Optional<LedgerEntry> endWithoutGap(LedgerState now, StorageSurvey survey) {
    return now.recovered()
            && !now.resumed()
            && survey.noticed() <= now.published()
            && survey.heardMajoritySinceElection()
        ? Optional.of(new NothingLost(now.lastEpoch()))
        : Optional.empty();
  }
}
