package throng.checker.promise;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Position;
import throng.checker.evidence.EpochPhones.Presence;
import throng.checker.evidence.Exclusions;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.evidence.TimeInterval;
import throng.client.Verdict;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;

/**
 * Works out each epoch's phones from the reports and verdicts alone, as {@code
 * docs/reference/reports.md} defines them, and checks that the newest report won (P3).
 */
public final class CarryModel {
  private final Parameters parameters;
  private final Epochs epochs;
  private final Grid grid;
  private final PositionModel model;
  private final Reports reports;
  private final FaultTimes times;
  private final Shed shed;
  private final Exclusions exclusions;
  private final Findings findings;

  /** The epochs that some parcel missed, as its other reports' verdicts show. */
  private final Set<Long> missed = new HashSet<>();

  /** The epochs for which some parcel of a feed came late, as those verdicts show too. */
  private final SetMultimap<FeedSpec, Long> cameLate = HashMultimap.create();

  /** Says which phones an overloaded epoch left out. */
  public interface Shed {
    /** The last epoch up to this one that shed a phone, or {@link Epochs#NONE}. */
    long last(int phone, long epoch);
  }

  /** One report of a phone. */
  private record Row(
      ReportSheet sheet,
      int phone,
      long time,
      @Nullable Verdict verdict,
      boolean poor,
      boolean taken,
      boolean unknown) {
    /** The newest first. Of equals, a duplicate is the last. */
    static final Comparator<Row> ORDER =
        Comparator.comparingLong((Row row) -> -row.time)
            .thenComparing(row -> row.verdict == Verdict.DUPLICATE);

    long epoch() {
      return sheet.epoch(phone);
    }

    boolean takenBy(long epoch) {
      return taken && epoch() <= epoch;
    }

    boolean wonIn(long epoch) {
      return takenBy(epoch) && epoch() == epoch && verdict != Verdict.DUPLICATE && !poor();
    }
  }

  /** A model of a run that has ended. */
  public CarryModel(
      Parameters parameters,
      Reports reports,
      FaultTimes times,
      Shed shed,
      Exclusions exclusions,
      Findings findings) {
    this.parameters = parameters;
    this.epochs = parameters.epochs();
    this.grid = parameters.grid(parameters.initialRules());
    this.model = new PositionModel(parameters);
    this.reports = reports;
    this.times = times;
    this.shed = shed;
    this.exclusions = exclusions;
    this.findings = findings;
    reports.forEach(
        (sheet, phone) -> {
          if (sheet.verdict(phone) == Verdict.UNAVAILABLE && sheet.received(phone)) {
            missed.add(sheet.epoch(phone));
          }
          // A report that is refused at once is in no parcel, and gets its own epoch's number.
          if (sheet.verdict(phone) == Verdict.LATE
              && sheet.epoch(phone) > epochs.at(sheet.timeMillis(phone))) {
            cameLate.put(sheet.lane(), sheet.epoch(phone));
          }
        });
  }

  /** The time of the oldest report that counts in an epoch. */
  static long oldestMillis(Parameters parameters, long epoch) {
    Epochs epochs = parameters.epochs();
    return Math.min(
        epochs.startMillis(epoch), epochs.referenceMillis(epoch) - parameters.carryMillis());
  }

  /** The carry in epochs, rounded up. */
  static int carryEpochs(Parameters parameters) {
    long epochs =
        LongMath.divide(parameters.carryMillis(), parameters.epochMillis(), RoundingMode.UP);
    return Math.toIntExact(Math.max(1, epochs));
  }

  /** The phones of every epoch of the run, and at least up to this one. */
  public NavigableMap<Long, EpochPhones> phones(long lastEpoch) {
    NavigableMap<Long, EpochPhones> all = new ConcurrentSkipListMap<>();
    LongStream.rangeClosed(reports.epochs().first(), Math.max(lastEpoch, reports.epochs().last()))
        .parallel()
        .forEach(epoch -> all.put(epoch, new Epoch(epoch).phones()));
    return all;
  }

  private final class Epoch {
    private final long epoch;
    private final long oldest;
    private final long closeMillis;

    /** What the proxies took before this epoch may have been forgotten. */
    private final long rememberedFrom;

    private final List<Row> rows = new ArrayList<>();
    private final List<Position> positions = new ArrayList<>();
    private long lastShed;

    Epoch(long epoch) {
      this.epoch = epoch;
      oldest = oldestMillis(parameters, epoch);
      closeMillis = epochs.endMillis(epoch) + parameters.graceMillis();

      // An epoch is sealed during the next, or later if a fault is quick to follow.
      rememberedFrom =
          times.carryAtRisk().stream()
              .filter(risk -> risk.overlaps(oldest, epochs.endMillis(epoch + 1)))
              .mapToLong(risk -> epochs.at(Math.min(risk.toMillis(), epochs.startMillis(epoch))))
              .max()
              .orElse(Epochs.NONE);
    }

    EpochPhones phones() {
      List<ReportSheet> sheets = reports.takenBetween(oldest, epochs.endMillis(epoch));
      int end = sheets.stream().mapToInt(sheet -> sheet.lane().endPhone()).max().orElse(0);
      try (EpochPhones.Writer out = new EpochPhones.Writer(reports.file(epoch + "-phones"));
          EpochPhones.Writer heldUp = new EpochPhones.Writer(reports.file(epoch + "-held-up"))) {
        for (int phone = 0; phone < end; phone++) {
          gather(sheets, phone);
          checkOrder();
          positions.clear();
          out.add(phone, locate(), positions);
          if (positions.isEmpty() && rows.stream().noneMatch(row -> row.takenBy(epoch))) {
            heldUp.add(phone, keptOut(row -> row.sheet.dueMillis(row.phone)), positions);
          }
        }
        return out.finish().withHeldUp(heldUp.finish());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void gather(List<ReportSheet> sheets, int phone) {
      rows.clear();
      lastShed = shed.last(phone, epoch);
      for (ReportSheet sheet : sheets) {
        if (sheet.sent(phone) && !exclusions.optedOut(phone)) {
          long time = sheet.timeMillis(phone);
          // A poor fix from outside says nothing, unless the feed found it surely outside.
          boolean inside = serves(sheet.longitudeE7(phone), sheet.latitudeE7(phone), 0);
          boolean dropped = !inside && sheet.verdict(phone) == Verdict.INACCURATE;
          if (time >= oldest && time < epochs.endMillis(epoch) && !dropped) {
            boolean poor = inside && sheet.poor(phone);
            boolean unknown = isUnknown(sheet, phone);
            boolean taken = !unknown && taken(sheet, phone) && !wasShed(sheet, phone);
            rows.add(new Row(sheet, phone, time, sheet.verdict(phone), poor, taken, unknown));
          }
        }
      }
      rows.sort(Row.ORDER);
    }

    /**
     * Whether a report was refused or forgotten as its phone was shed. One from before that is
     * refused later too, which its verdict does not show if it is inaccurate or outside.
     */
    private boolean wasShed(ReportSheet sheet, int phone) {
      if (lastShed != Epochs.NONE && Parameters.isLongCarry(parameters.carryMillis())) {
        // No run fills the tables, so they keep what they took before.
        return shed.last(phone, sheet.epoch(phone)) == sheet.epoch(phone);
      }
      if (lastShed == Epochs.NONE || sheet.epoch(phone) <= lastShed) {
        return lastShed != Epochs.NONE;
      }
      long first = lastShed;
      while (shed.last(phone, first - 1) == first - 1) {
        first--;
      }
      Verdict verdict = sheet.verdict(phone);
      return (verdict == Verdict.INACCURATE || verdict == Verdict.OUTSIDE)
          && sheet.timeMillis(phone) < epochs.endMillis(first);
    }

    private boolean remembered(Row row) {
      return row.takenBy(epoch) && row.epoch() >= rememberedFrom;
    }

    /** No report wins beside one that is as new, and none is a duplicate of nothing. */
    private void checkOrder() {
      for (Row row : rows) {
        if (!row.takenBy(epoch) || row.epoch() != epoch || row.poor()) {
          continue;
        }
        boolean beaten = false;
        boolean perhaps = false;
        for (Row other : rows) {
          if (!other.equals(row) && !other.poor() && other.time >= row.time) {
            boolean repeats = other.verdict == Verdict.DUPLICATE && other.time == row.time;
            beaten |= remembered(other) && !repeats;
            perhaps |= other.unknown() || (other.takenBy(epoch) && !repeats);
          }
        }
        if (row.verdict == Verdict.DUPLICATE ? !perhaps : beaten) {
          findings.add(
              Promise.P3,
              "epoch %d: phone %d's report of %d is %s, beside %s",
              epoch,
              row.phone,
              row.time,
              String.valueOf(row.verdict),
              rows.stream().map(each -> each.sheet.describe(each.phone)).toList());
        }
      }
    }

    /** Lists the phone's positions; none if it is surely, and rightly, not in the epoch. */
    private Presence locate() {
      for (Row row : rows) {
        if (row.wonIn(epoch)) {
          return row.verdict == Verdict.OUTSIDE ? Presence.SURE : offer(row);
        }
      }
      if (lastShed == epoch) {
        return keptOut();
      }
      Presence presence = Presence.SURE;
      boolean settled = false;
      for (boolean poor : new boolean[] {false, true}) {
        for (Row row : rows) {
          if (!settled && row.poor() == poor && (row.unknown() || row.takenBy(epoch))) {
            if (row.verdict != Verdict.DUPLICATE && offer(row) == Presence.OPTIONAL) {
              presence = Presence.OPTIONAL;
            }
            settled = remembered(row);
          }
        }
      }
      if (presence == Presence.OPTIONAL) {
        rows.stream().filter(Row::poor).limit(1).forEach(this::offer);
        return presence;
      }
      if (positions.isEmpty()) {
        return keptOut();
      }
      return settled ? presence : Presence.UNKNOWN;
    }

    /** A phone is missed if its feed had a report in time. */
    private Presence keptOut() {
      return keptOut(row -> row.sheet.sentMillis(row.phone));
    }

    private Presence keptOut(ToLongFunction<Row> handedOver) {
      rows.stream()
          .filter(
              row ->
                  handedOver.applyAsLong(row) < (row.taken ? epochs.endMillis(epoch) : closeMillis))
          .limit(1)
          .forEach(this::offer);
      return Presence.KEPT_OUT;
    }

    /** Adds where a report puts its phone, unless that is outside the service area. */
    private Presence offer(Row row) {
      if (!row.poor()
          && !serves(row.sheet.longitudeE7(row.phone), row.sheet.latitudeE7(row.phone), 0)) {
        return Presence.OPTIONAL;
      }
      Position at = model.at(row.sheet, row.phone, epoch);
      // Once a table has found a position excluded, it stays so for as long as it is carried.
      if (exclusions.covers(row.sheet, row.phone, Math.min(row.epoch(), epoch), epoch)) {
        positions.add(at.asExcluded());
        if (!row.unknown() || exclusions.covers(row.sheet, row.phone, epoch, epoch)) {
          return Presence.SURE;
        }
      }
      long[] cells = exclusions.squares().isEmpty() || row.poor() ? new long[0] : at.cells(grid);
      long barred =
          Arrays.stream(cells).filter(cell -> exclusions.covers(cell, epoch, epoch)).count();
      if (barred == 0 || barred < cells.length) {
        positions.add(at);
      }
      if (barred > 0 || (!row.poor() && !serves(at.longitudeE7(), at.latitudeE7(), at.doubt()))) {
        // A phone that would be moved outside, or onto excluded ground, stays where it reported.
        positions.add(model.unmoved(row.sheet, row.phone, epoch));
      }
      return Presence.SURE;
    }
  }

  /**
   * Whether the proxies took a report. A feed also says inaccurate or outside of some that it
   * drops.
   */
  private boolean taken(ReportSheet sheet, int phone) {
    Verdict verdict = sheet.verdict(phone);
    if (verdict == Verdict.INACCURATE || verdict == Verdict.OUTSIDE) {
      // An epoch may close late. What is too old as it is sent gets its own epoch's number.
      boolean refusedAtOnce =
          afterGrace(sheet, phone)
              && sheet.epoch(phone) == epochs.at(sheet.timeMillis(phone))
              && tooOldAt(sheet.sentMillis(phone), sheet, phone);
      return sheet.answeredMillis(phone) >= epochs.endMillis(sheet.epoch(phone)) && !refusedAtOnce;
    }
    return verdict == Verdict.COUNTED
        || verdict == Verdict.SPARSE
        || verdict == Verdict.DUPLICATE
        || verdict == Verdict.EXCLUDED;
  }

  /**
   * That includes a report which a fault or a missed epoch may have made too old, since it keeps
   * these two reasons.
   */
  private boolean isUnknown(ReportSheet sheet, int phone) {
    Verdict verdict = sheet.verdict(phone);
    if (verdict == Verdict.INACCURATE || verdict == Verdict.OUTSIDE) {
      long answered = sheet.answeredMillis(phone);
      return taken(sheet, phone)
          && tooOldAt(answered, sheet, phone)
          && (afterGrace(sheet, phone)
              || missed.contains(sheet.epoch(phone))
              || cameLate.containsEntry(sheet.lane(), sheet.epoch(phone))
              || TimeInterval.anyOverlaps(times.all(), sheet.sentMillis(phone), answered));
    }
    return verdict == null || verdict == Verdict.UNKNOWN;
  }

  private boolean afterGrace(ReportSheet sheet, int phone) {
    return sheet.sentMillis(phone)
        >= epochs.endMillis(sheet.epoch(phone)) + parameters.graceMillis();
  }

  /** Whether a feed may have found a report too old to send at some time. */
  private boolean tooOldAt(long millis, ReportSheet sheet, int phone) {
    return sheet.timeMillis(phone) < oldestMillis(parameters, epochs.at(millis) + 1);
  }

  private boolean serves(int longitudeE7, int latitudeE7, int margin) {
    return grid.holds(longitudeE7 - margin, latitudeE7 - margin)
        && grid.holds(longitudeE7 + margin, latitudeE7 + margin);
  }
}
