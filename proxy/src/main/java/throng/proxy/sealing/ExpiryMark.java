package throng.proxy.sealing;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestPart;
import throng.model.Parameters;
import throng.model.RuleChange;

/**
 * The epoch before which all has expired. It gains at most a minute with each decision, so that no
 * wrong clock can empty the history, but follows a shorter retention at once.
 *
 * @param least what {@link #forRoom} gave, or {@link Epochs#NONE}
 */
record ExpiryMark(Parameters parameters, Catalog catalog, long least) {
  private static final long CATCH_UP_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 3_600_000;

  /** Releases that wrote earlier rules made up a shorter retention by the minute too. */
  private static final int FIRST_PROMPT_RULES = 3;

  long at(long epoch, @Nullable Manifest last) {
    return last == null
        ? due(epoch)
        : Longs.max(least, last.expiredBefore(), due(epoch) - lag(epoch, last));
  }

  /**
   * A mark that frees an hour while a replay waits for full storage, or {@link Epochs#NONE}. It
   * follows the feeds for an hour past the last decision. A shorter retention counts at once, since
   * the replay may never reach its hour.
   */
  long forRoom(Manifest last, long closed) {
    long next = last.epoch() + 1;
    long now = Longs.constrainToRange(closed, next, next + hour());
    long retention = Math.min(retentionMillis(now), catalog.retentionAt(parameters, Epochs.MAX));
    long lag = lag(next, last);
    long mark = Math.min(next, due(now, retention) - lag);
    return mark >= last.expiredBefore() + hour() ? mark : Epochs.NONE;
  }

  /** An epoch's totals, with its lag if the next decision could not tell that from the mark. */
  EpochTotals.V2 statedIn(EpochTotals.V2 totals, long epoch, @Nullable Manifest last) {
    long lag = last == null ? 0 : lag(epoch, last);
    return lag > Math.max(0, due(epoch) - at(epoch, last))
        ? totals.with(ManifestPart.EXPIRY_LAG, Ints.saturatedCast(lag))
        : totals;
  }

  private long due(long epoch) {
    return due(epoch, retentionMillis(epoch));
  }

  private long due(long epoch, long retentionMillis) {
    Epochs epochs = parameters.epochs();
    return epochs.at(epochs.endMillis(epoch) - retentionMillis);
  }

  /** The epochs that were skipped, as by a wrong clock, less those that decisions have made up. */
  private long lag(long epoch, Manifest last) {
    long shown = due(last.epoch()) - last.expiredBefore();
    if (last.rules(parameters).version() < FIRST_PROMPT_RULES) {
      shown -= owedAfter(last.epoch());
    }
    long before = Math.max(shown, last.totals().parts().get(ManifestPart.EXPIRY_LAG).orElse(0));
    long skipped = epoch - last.epoch() - 1;
    if (parameters.clock() == ClockSource.FEED) {
      // Recordings often pause for days. And an operator who shortens the retention is shown
      // the replay's time, which no other clock can correct.
      skipped = skipped <= Math.max(24 * hour(), epoch - due(epoch)) ? 0 : skipped;
      before = retentionMillis(epoch) < retentionMillis(last.epoch()) ? 0 : before;
    }
    return Math.max(0, before + skipped - gain());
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
