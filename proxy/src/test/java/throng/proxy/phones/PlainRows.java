package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PositionRule.NOWHERE;
import static throng.proxy.phones.PositionRule.OUTSIDE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.client.Verdict;
import throng.client.wire.CoarseFix;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.proxy.phones.PlainCounts.Count;
import throng.proxy.phones.PlainPhone.State;
import throng.proxy.wire.CarrySteps;

/** What one epoch's rows do to the phones of a {@link PlainTable}, and what comes of each. */
final class PlainRows {
  private static final int MOST_SECONDS = 4095;

  /** Where each row was that named no phone. */
  final List<Long> nameless = new ArrayList<>();

  private final int shard;
  private final ScanContext context;
  private final ScanWindow window;
  private final PositionRule positions;
  private final PlainCounts counts;
  private final long middle;
  private final long oldest;
  private int[] outcomes;

  record Row(int number, int sender, long time, long position, int word, boolean mark) {}

  PlainRows(int shard, ScanContext context, PlainCounts counts) {
    this.shard = shard;
    this.context = context;
    this.counts = counts;
    window = context.window();
    positions = context.positions();
    middle = context.epochs().referenceMillis(context.epoch());
    oldest = middle + window.oldest();
  }

  int[] outcomes() {
    return outcomes;
  }

  Map<Long, List<Row>> read(List<HeldParcel> parcels) {
    outcomes = new int[parcels.stream().mapToInt(HeldParcel::size).sum()];
    Map<Long, List<Row>> rows = new HashMap<>();
    int number = 0;
    for (HeldParcel parcel : parcels) {
      counts.addRun(parcel);
      for (int row = 0; row < parcel.size(); row++) {
        read(parcel, row, number++, rows);
      }
    }
    return rows;
  }

  private void read(HeldParcel parcel, int row, int number, Map<Long, List<Row>> rows) {
    long phone = parcel.word(row, 0);
    long position = HeldParcel.positionOf(parcel.word(row, 1));
    long third = parcel.word(row, 2);
    int word = HeldParcel.velocityOf(third);
    long time = window.fromMiddle(parcel.time(row));
    Verdict refusal = parcel.isReport(third) ? window.refusal(shard, phone, time) : null;
    boolean fixless = position == Halves.pack(Rows.NO_POSITION, Rows.NO_FIX);
    if (!parcel.isReport(third)) {
      outcomes[number] = RowOutcomes.NO_REPORT;
      time = Math.max(window.start(), Math.min(window.end(), time));
    } else if (refusal != null) {
      outcomes[number] = RowOutcomes.of(refusal);
      time = 0;
    } else if (isPoor(position, word)) {
      outcomes[number] = RowOutcomes.of(Verdict.INACCURATE);
    }
    long point = PositionRule.pointOf(position, word);
    if (parcel.isNameless(third)) {
      if (point == NOWHERE || positions.cellOf(point) >= 0) {
        nameless.add(positions.middleOfTile(point));
        if (point != NOWHERE) {
          counts.addPlacedNameless();
        }
      }
    } else if (Shards.of(phone) == shard
        && !window.sheds(HeldParcel.rank(phone))
        && refusal != Verdict.OVERLOADED) {
      boolean mark = fixless || refusal != null || !parcel.isReport(third);
      rows.computeIfAbsent(HeldParcel.rank(phone), unused -> new ArrayList<>())
          .add(new Row(number, parcel.senderOf(third), middle + time, position, word, mark));
    }
  }

  private boolean isPoor(long position, int word) {
    return high(position) == Rows.NO_POSITION
        || (word == Rows.SHARED_POINT && !context.geography().flows().sweepsIn(context.slot()));
  }

  long second() {
    return context.epochs().startMillis(context.epoch()) / 1000;
  }

  void takeAll(PlainPhone phone, PlainPhone before, List<Row> rows) {
    Row coarse = null;
    for (Row row : rows) {
      if (row.mark) {
        takeMark(phone, row);
      } else {
        if (!phone.reported()) {
          noteReturn(phone, row);
        }
        coarse = take(phone, before, row, coarse);
      }
    }
    if (coarse != null && coarse.time > phone.fixTime) {
      takeCoarse(phone, coarse, Math.max(before.standsFrom, phone.fixTime) >= oldest);
    }
    if (before.state == State.UNKNOWN && phone.reported()) {
      phone.youngUntil = (phone.firstReport >> 10) + ((middle - oldest) >> 10);
    }
    phone.keepOneNote();
  }

  private void takeMark(PlainPhone phone, Row row) {
    long point = PositionRule.pointOf(row.position, row.word);
    if (row.time <= phone.heard || (point != NOWHERE && positions.cellOf(point) == OUTSIDE)) {
      return;
    }
    phone.markedUntil = Math.max(phone.markedUntil, second() + (row.time - oldest) / 1000 + 1);
    phone.heard = Math.max(phone.heard, oldest - 1);
    if (!phone.stands() && !phone.reported()) {
      if (point != NOWHERE) {
        phone.position = point;
        phone.word =
            point == row.position && CoarseFix.is(row.word) ? row.word & ~Renewal.EXTENDED : 0;
      }
      if (phone.state != State.MISSING) {
        phone.state = State.OFF;
        phone.sender = row.sender;
      }
    }
  }

  private void noteReturn(PlainPhone phone, Row row) {
    int carry = (int) (middle - oldest) / 1000;
    int heard = (int) (phone.heard - middle);
    if (phone.stands() || phone.state == State.MISSING) {
      counts.add(phone.sender, Count.SELDOM, phone.stands() && window.seldom(heard) ? 1 : 0);
      phone.expectedSeconds = (int) (0.9 * (phone.expectedSeconds + carry)) - carry;
    } else if (!phone.isMarked()) {
      phone.newcomer = true;
      if (phone.state != State.UNKNOWN) {
        counts.addReturn(
            phone.sender,
            phone.state == State.SAMPLED ? 16 : 1,
            CarrySteps.covering(-heard - window.length()),
            window.epochsOut(heard));
        if (row.time - phone.heard <= middle - oldest) {
          long late = -Math.floorDiv(row.time - middle - window.start(), window.length());
          counts.add(phone.sender, Count.LATE_EPOCHS, Math.max(0, late));
        }
        long wait = 4 * (row.time - phone.heard) / 1000 - carry;
        phone.expectedSeconds = (int) Math.min(MOST_SECONDS, Math.max(phone.expectedSeconds, wait));
      }
    }
  }

  /** Gives the coarse fix that wins so far. */
  private Row take(PlainPhone phone, PlainPhone before, Row row, Row coarse) {
    boolean poor = isPoor(row.position, row.word);
    phone.firstReport = Math.min(phone.firstReport, row.time);
    if (row.time > phone.heard) {
      phone.heard = row.time;
      phone.sender = row.sender;
      phone.markedUntil = 0;
      phone.rough = poor ? PositionRule.pointOf(row.position, row.word) : phone.rough;
    }
    if (poor) {
      return coarse;
    }
    boolean wins = row.time > phone.standsFrom;
    outcomes[row.number] = RowOutcomes.of(Verdict.DUPLICATE);
    if (wins) {
      phone.winner = row.number;
      phone.standsFrom = row.time;
    }
    if (CoarseFix.is(row.word)) {
      return wins ? row : coarse;
    }
    if (row.time > Math.max(phone.fixTime, before.standsFrom)) {
      phone.fix(row.time, row.position, row.word & ~Renewal.EXTENDED);
    }
    return coarse;
  }

  private void takeCoarse(PlainPhone phone, Row row, boolean positionStands) {
    int since = (int) (row.time - phone.fixTime);
    switch (positionStands
        ? Renewal.of(positions, phone.position, phone.word, since, row.position, row.word)
        : Renewal.REPLACES) {
      case EXTENDS -> phone.word |= Renewal.EXTENDED;
      case CONFIRMS ->
          phone.fix(
              row.time,
              Renewal.confirmedPosition(positions, phone.position, phone.word, since),
              Renewal.confirmedWord(phone.word, row.word));
      case REPLACES -> phone.fix(row.time, row.position, row.word);
    }
  }

  /** Gives the row that won, if any, its outcome. */
  void rule(PlainPhone phone, int outcome) {
    if (phone.winner >= 0) {
      outcomes[phone.winner] = outcome;
    }
  }
}
