package throng.proxy.sources;

import org.jspecify.annotations.Nullable;
import throng.model.SourceRule;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SenderCount;

/**
 * Whether a sender began with phones that no table had. It may lack any number of such, until it
 * has had all their rows for a carry.
 */
final class Filling {
  // These are as in the next epoch's {@link Sender}.
  long sinceMillis;
  boolean fresh;
  @Nullable Backlog backlog;

  private final Subject source;
  private final EpochFacts facts;
  private final Sender last;
  private final Vouching word;
  private final boolean isNew;

  Filling(Subject source, Sender last, Vouching word, boolean isNew) {
    this.source = source;
    this.last = last;
    this.word = word;
    this.isNew = isNew;
    facts = source.facts();
    sinceMillis = last.fillingSince();
    fresh = last.fresh();
    backlog = last.backlog();
    restart(word.soundSinceMillis);
  }

  private void restart(long millis) {
    if (sinceMillis > 0 && millis > sinceMillis) {
      sinceMillis = millis;
      backlog = null;
    }
  }

  /** Begins it, if the sender is young and most of the phones that it has just brought are new. */
  void noteNewcomers(SenderCount count) {
    long age = facts.endMillis() - last.startMillis();
    long newcomers = newcomers(count);
    long youth =
        Math.min(
            2 * facts.epochMillis() + source.longestPause(),
            facts.carryMillis() + facts.epochMillis());
    // The first seconds of a feed have only a few of its phones.
    double pace =
        age > facts.epochMillis() || newcomers <= facts.rules().k()
            ? 1
            : Math.max(1, (double) facts.carryMillis() / (double) Math.max(1, age));
    if (!fresh
        && sinceMillis == 0
        && age <= youth
        && 2 * newcomers > count.reporting()
        && (last.peak().phones() == 0 || facts.leastAdmitted() == facts.admitted())
        && source.shown(Counted.YOUNG, last.id(), source.unshed(count.neverShed()) * pace) > 0) {
      begin();
    }
  }

  private long newcomers(SenderCount count) {
    if (!isNew) {
      return count.newcomers();
    }
    // A recording may leap over any time, after which the tables still know an earlier one's
    // phones.
    Rhythm earlier = source.before().rhythm();
    if (facts.replay()
        && (earlier == null
            || last.startMillis() > earlier.newestMillis() + source.longestPause())) {
      return count.phones();
    }
    // The rows that it sent in the grace were tallied before it declared any.
    long known =
        count.gained()
            + source.before().senders().stream()
                .filter(each -> each.handover() == null)
                .mapToLong(Sender::passedOn)
                .sum();
    return Math.max(count.newcomers(), count.phones() - known);
  }

  private void begin() {
    fresh = true;
    sinceMillis = last.startMillis();
    long oldest = last.rhythm().newestMillis();
    backlog =
        isNew && oldest < sinceMillis - source.longestPause() ? new Backlog(oldest, 0, 0, 0) : null;
    if (word.lost == SourceRule.LOST || word.hadAnOutage()) {
      restart(word.rhythm.doubtMillis() - facts.carryMillis());
    }
  }

  /** Takes one more epoch's rows, and ends it once they make up a carry. */
  void add(long rows) {
    if (backlog != null && word.wentOn) {
      backlog = backlog.plus(rows, word.rhythm, !word.silent());
    }
    if (backlog != null && backlog.isPast()) {
      if (backlog.wasWhole(word.rhythm)) {
        sinceMillis = Math.min(sinceMillis, backlog.sinceMillis());
      }
      backlog = null;
    }
    if (facts.endMillis() > sinceMillis + facts.carryMillis() && !word.silent()) {
      sinceMillis = 0;
    }
  }

  /** The tables are known to have a whole carry of its rows. */
  void end() {
    sinceMillis = 0;
    backlog = null;
  }

  boolean goesOn() {
    return sinceMillis > 0;
  }

  boolean justEnded() {
    return last.fillingSince() > 0 && !goesOn();
  }
}
