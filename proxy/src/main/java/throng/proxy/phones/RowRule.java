package throng.proxy.phones;

import static throng.proxy.phones.EntryTimes.GONE;
import static throng.proxy.phones.EntryTimes.SAMPLED;
import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.Halves.pack;
import static throng.proxy.phones.PhoneBatch.ROW_MOTION;
import static throng.proxy.phones.PhoneBatch.ROW_POSITION;
import static throng.proxy.phones.PhoneBatch.ROW_TIME;
import static throng.proxy.phones.PhoneBatch.ROW_WORDS;
import static throng.proxy.phones.PositionRule.NOWHERE;

import throng.client.Verdict;
import throng.client.wire.CoarseFix;
import throng.client.wire.Rows;
import throng.proxy.wire.CarrySteps;

/** What a phone's new rows do to it. The newest report wins. */
final class RowRule {
  static final int NO_ROW = -1;

  private static final long WITHOUT_FIX = pack(Rows.NO_POSITION, Rows.NO_FIX);

  /** A phone that comes back after running out is expected again for so many such silences. */
  private static final int EXPECTED_SILENCES = 4;

  /** Each epoch in which it reports in good time leaves this share of that. */
  private static final double STILL_EXPECTED = 0.9;

  private final ScanWindow window;
  private final PositionRule positions;

  /** Only flows need a fix at a {@linkplain Rows#SHARED_POINT shared point}. */
  private final boolean keepsShared;

  RowRule(ScanWindow window, PositionRule positions, boolean keepsShared) {
    this.keepsShared = keepsShared;
    this.window = window;
    this.positions = positions;
  }

  /** Takes some rows of a {@link PhoneBatch}, and gives all but the winner their outcomes. */
  void takeAll(ScannedPhone phone, long[] reports, int first, int end) {
    int heardBefore = phone.heardTime;
    int stoodFrom = phone.standsFrom;
    for (int at = first; at < end; at += ROW_WORDS) {
      if (PhoneBatch.isRefused(reports, at) || reports[at + ROW_POSITION] == WITHOUT_FIX) {
        takeMark(phone, reports, at);
        continue;
      }
      if (!phone.reported()) {
        noteReturn(phone, high(reports[at + ROW_TIME]));
      }
      take(phone, stoodFrom, reports, at);
    }
    if (phone.coarseTime > phone.fixTime) {
      takeCoarse(phone, Math.max(stoodFrom, phone.fixTime) >= window.oldest());
    }
    if (phone.reported() && heardBefore == Integer.MIN_VALUE) {
      phone.youngSeconds = window.youthSeconds();
      heardBefore = phone.firstTime;
    }
    if (phone.youngSeconds > 0) {
      phone.youngSeconds -= (int) window.secondsBetween(heardBefore, phone.heardTime);
    }
  }

  /** A mark is no report, since its phone may be anywhere by now. It only shows that it is on. */
  private void takeMark(ScannedPhone phone, long[] reports, int at) {
    int time = high(reports[at + ROW_TIME]);
    if (!PhoneBatch.isRefused(reports, at)) {
      PhoneBatch.refuse(reports, at, Verdict.INACCURATE);
    }
    int word = (int) reports[at + ROW_MOTION];
    long point = PositionRule.pointOf(reports[at + ROW_POSITION], word);
    if (time <= phone.heardTime
        || (point != NOWHERE && positions.cellOf(point) == PositionRule.OUTSIDE)) {
      return;
    }
    phone.markedSeconds = Math.max(phone.markedSeconds, (time - window.oldest()) / 1000 + 1);
    phone.heardTime = Math.max(phone.heardTime, window.oldest() - 1);
    if (phone.stood || phone.reported()) {
      return;
    }
    if (point != NOWHERE) {
      phone.position = point;
      boolean coarse = point == reports[at + ROW_POSITION] && CoarseFix.is(word);
      phone.velocity = coarse ? word & ~Renewal.EXTENDED : 0;
    }
    if (!phone.missing) {
      phone.fixTime = GONE;
      phone.sender = high(reports[at + ROW_MOTION]);
    }
  }

  /**
   * An absence is put down to the sender that the phone left, whichever it comes back through. One
   * that was missing or marked says nothing of how often it reports.
   */
  private void noteReturn(ScannedPhone phone, int time) {
    int carrySeconds = -window.oldest() / 1000;
    if (phone.stood || phone.missing) {
      phone.news |= phone.stood && window.seldom(phone.heardTime) ? PhoneNews.SELDOM : 0;
      phone.expectedSeconds = stillExpected(phone.expectedSeconds, window);
    } else if (phone.isMarked()) {
      phone.news |= PhoneNews.WAS_MARKED;
    } else if (phone.heardTime == Integer.MIN_VALUE) {
      phone.news |= PhoneNews.NEWCOMER;
    } else {
      phone.news |=
          PhoneNews.NEWCOMER
              | PhoneNews.returned(
                  phone.fixTime == SAMPLED ? Eviction.SAMPLE : 1,
                  CarrySteps.covering(-phone.heardTime - window.length()),
                  window.epochsOut(phone.heardTime));
      if (time - phone.heardTime <= -window.oldest() && time < window.start()) {
        phone.news |= PhoneNews.late(-Math.floorDiv(time - window.start(), window.length()));
      }
      phone.expectedSeconds =
          Math.max(
              phone.expectedSeconds,
              EXPECTED_SILENCES * (time - phone.heardTime) / 1000 - carrySeconds);
    }
  }

  /** For how many seconds a phone is expected after an epoch in which it reports in good time. */
  static int stillExpected(int seconds, ScanWindow window) {
    int carrySeconds = -window.oldest() / 1000;
    return (int) (STILL_EXPECTED * (seconds + carrySeconds)) - carrySeconds;
  }

  private void take(ScannedPhone phone, int stoodFrom, long[] reports, int at) {
    int time = high(reports[at + ROW_TIME]);
    boolean newest = time > phone.heardTime;
    phone.firstTime = Math.min(phone.firstTime, time);
    if (newest) {
      phone.heardTime = time;
      phone.markedSeconds = 0;
      phone.sender = high(reports[at + ROW_MOTION]);
    }
    if (high(reports[at + ROW_POSITION]) == Rows.NO_POSITION
        || (!keepsShared && (int) reports[at + ROW_MOTION] == Rows.SHARED_POINT)) {
      PhoneBatch.refuse(reports, at, Verdict.INACCURATE);
      phone.rough =
          newest
              ? PositionRule.pointOf(reports[at + ROW_POSITION], (int) reports[at + ROW_MOTION])
              : phone.rough;
      return;
    }
    boolean wins = time > phone.standsFrom;
    int loser = wins ? phone.winner : at;
    if (loser != NO_ROW) {
      PhoneBatch.refuse(reports, loser, Verdict.DUPLICATE);
    }
    if (wins) {
      phone.winner = at;
      phone.standsFrom = time;
    }
    int word = (int) reports[at + ROW_MOTION] & ~Renewal.EXTENDED;
    if (!CoarseFix.is(word)) {
      // A fine fix that loses to a coarse one of this epoch is what that one renews.
      if (time > Math.max(phone.fixTime, stoodFrom)) {
        phone.fixTime = time;
        phone.position = reports[at + ROW_POSITION];
        phone.velocity = word;
      }
    } else if (wins) {
      phone.coarseTime = time;
      phone.coarsePoint = reports[at + ROW_POSITION];
      phone.coarseWord = word;
    }
  }

  private void takeCoarse(ScannedPhone phone, boolean positionStands) {
    int since = phone.coarseTime - phone.fixTime;
    Renewal renewal =
        positionStands
            ? Renewal.of(
                positions,
                phone.position,
                phone.velocity,
                since,
                phone.coarsePoint,
                phone.coarseWord)
            : Renewal.REPLACES;
    switch (renewal) {
      case EXTENDS -> phone.velocity |= Renewal.EXTENDED;
      case CONFIRMS -> {
        phone.position =
            Renewal.confirmedPosition(positions, phone.position, phone.velocity, since);
        phone.velocity = Renewal.confirmedWord(phone.velocity, phone.coarseWord);
        phone.fixTime = phone.coarseTime;
      }
      case REPLACES -> {
        phone.position = phone.coarsePoint;
        phone.velocity = phone.coarseWord;
        phone.fixTime = phone.coarseTime;
      }
    }
  }
}
