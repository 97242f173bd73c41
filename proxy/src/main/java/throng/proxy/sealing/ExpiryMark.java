package throng.proxy.sealing;

import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.model.RuleChange;

/**
 * The epoch before which all has expired. It gains at most a minute with each decision, so that no
 * wrong clock can empty the history, but follows a shorter retention at once.
 */
record ExpiryMark(Parameters parameters, Catalog catalog) {
  private static final long CATCH_UP_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 3_600_000;

  /** Releases that wrote earlier rules made up a shorter retention by the minute too. */
  private static final int FIRST_PROMPT_RULES = 3;

  long at(long epoch, @Nullable Manifest last) {
    Epochs epochs = parameters.epochs();
    long due = epochs.at(epochs.endMillis(epoch) - retentionMillis(epoch));
    if (last == null) {
      return due;
    }
    long shortened = Math.max(0, fall(retentionMillis(last.epoch()), retentionMillis(epoch)));
    if (last.rules(parameters).version() < FIRST_PROMPT_RULES) {
      shortened += owedAfter(last.epoch());
    }
    long furthest = last.expiredBefore() + 1 + gain() + shortened;
    return Math.max(last.expiredBefore(), Math.min(due, furthest));
  }

  /** The least that such a release still had to make up, of the falls that have counted by then. */
  private long owedAfter(long last) {
    long owed = 0;
    long retention = parameters.retentionMillis();
    long since = last;
    for (RuleChange change : Catalog.standing(catalog.changes())) {
      if (change.from() <= last - hour()) {
        owed = Math.max(0, owed - gain() * Math.max(0, change.from() - since));
        owed += fall(retention, change.retentionMillis());
        retention = change.retentionMillis();
        since = change.from();
      }
    }
    return Math.max(0, owed - gain() * (last - since));
  }

  /**
   * A shorter retention counts from an hour after it comes into force. Even if it was decided late,
   * one decision then sees it fall, and moves the mark by as much.
   */
  private long retentionMillis(long at) {
    return Math.max(
        catalog.retentionAt(parameters, at - hour()), catalog.retentionAt(parameters, at));
  }

  private long fall(long fromMillis, long toMillis) {
    return (fromMillis - toMillis) / parameters.epochMillis();
  }

  private long gain() {
    return Math.max(1, CATCH_UP_MILLIS / parameters.epochMillis());
  }

  private long hour() {
    return HOUR_MILLIS / parameters.epochMillis();
  }
}
