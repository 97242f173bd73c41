package throng.checker.promise;

import static throng.checker.evidence.Deliveries.CLOCK_DOUBT_MILLIS;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import throng.checker.evidence.Deliveries;
import throng.checker.evidence.Deliveries.Counts;
import throng.checker.evidence.Deliveries.Pause;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Source;

/**
 * Works out from a source's reports alone in which epochs it is complete, by the rule in {@code
 * docs/coverage.md}. It keeps two answers, since the record has neither the holdback nor the moment
 * at which a feed read its clock: the rule that the source surely breaks, and one that it may. What
 * servers do to a source is in {@link Disturbances}.
 */
final class SourceModel {
  /** No pause under 0.6 s is a break. */
  private static final long SHORTEST_BREAK_MILLIS = 500;

  /** This one is a break unless the feed usually pauses for 1.6 s, and these send every 5 ms. */
  private static final long SURE_BREAK_MILLIS = 3_000;

  /** A part with fewer reports in an epoch may be judged only with the rest of its source. */
  private static final int SURELY_LARGE = 200;

  static final double MOST_LOST = 0.01;
  private static final double MOST_MISSED = 0.02;
  private static final double MOST_NEW = 0.05;
  private static final double MOST_OUT = 0.05;

  private final Epochs epochs;
  private final int carry;
  private final long carryMillis;
  private final long maxDelayMillis;
  private final HeldBackLimit limit;
  private final StandingPhones standing;
  private final List<Deliveries> parts;
  private final Collection<Deliveries> others;
  private final Absences absences;
  private final long first;
  private final long last;
  private final Map<Long, String> surely = new HashMap<>();
  private final Map<Long, String> perhaps = new HashMap<>();

  /**
   * Judges the epochs up to {@code last}.
   *
   * @param others the feeds of all other sources
   * @param fedBefore whether it may have had rows before the record, and so need not be new
   */
  SourceModel(
      Parameters parameters,
      Source limits,
      boolean fedBefore,
      List<Deliveries> parts,
      Collection<Deliveries> others,
      StandingPhones standing,
      long last) {
    this.parts = parts;
    this.others = others;
    this.standing = standing;
    this.last = last;
    epochs = parameters.epochs();
    carry = CarryModel.carryEpochs(parameters);
    carryMillis = parameters.carryMillis();
    maxDelayMillis = limits.maxDelayMillis();
    limit = HeldBackLimit.ofSource(parameters);
    first = parts.stream().mapToLong(Deliveries::firstEpoch).min().orElseThrow();
    absences = new Absences(standing, epoch -> ownPhones(epoch, epoch), this::left, first, last);
    for (Deliveries part : parts) {
      if (!fedBefore) {
        fail(first, epochs.at(part.firstMillis() - CLOCK_DOUBT_MILLIS) + carry - 1, "settling");
      }
      doubt(first, epochs.at(part.firstMillis() + CLOCK_DOUBT_MILLIS) + carry - 1, "settling");
      judgeRows(List.of(part));
      judgePauses(part);
    }
    judgeRows(parts);
    judgeLostRows();
    judgeNewPhones(fedBefore ? first + carry : first);
    judgeAbsences();
    judgeFixless();
    judgeSize(limits.minPhones());
  }

  /** The name of a rule that the source surely breaks. */
  Optional<String> surelyFails(long epoch) {
    return Optional.ofNullable(surely.get(epoch));
  }

  /** Empty if the source is surely complete, unless the servers were disturbed. */
  Optional<String> perhapsFails(long epoch) {
    return epoch < first ? Optional.of("settling") : Optional.ofNullable(perhaps.get(epoch));
  }

  /** Whether it may have more phones than when it was complete, so that its loss can't be told. */
  boolean mayHaveGrown(long epoch) {
    return phones(epoch).cardinality() > (1 + 2 * MOST_NEW) * phones(first + carry).cardinality();
  }

  /** The phones that have run out again since they returned. */
  Truth lapsed(long epoch) {
    return absences.lapsed(epoch, carry);
  }

  /** The most phones that may be out for having no fix. */
  int mostFixless(long epoch) {
    return standing.perhapsOut(
        union(parts, epoch - carry - 1, epoch + 1, rows -> rows.noFix), epoch);
  }

  /** The phones of its first two epochs, which stand for all that it has when it is healthy. */
  BitSet firstPhones() {
    return ownPhones(first, first + 1);
  }

  private void judgeRows(List<Deliveries> judged) {
    boolean delayed = false;
    for (long epoch = first; epoch <= last; epoch++) {
      long from = epoch - carry + 1;
      if (limit.perhapsOver(
          sum(judged, from, epoch, rows -> rows.refused),
          MOST_LOST,
          sum(judged, from, epoch, rows -> rows.received))) {
        doubt(epoch, epoch, "refused");
      }
      if (surelyOverAround(judged, from, epoch, rows -> rows.invalid)) {
        fail(epoch, epoch, "refused");
      }
      if (surelyOverAround(judged, epoch, epoch, rows -> rows.surelyOld)) {
        fail(epoch, epoch, "delayed");
      }
      double received = sum(judged, epoch, epoch, rows -> rows.received);
      if (received > 0) {
        double late = sum(judged, epoch, epoch, rows -> rows.old + rows.refused);
        delayed = limit.perhapsOver(late, MOST_LOST, received);
      }
      if (delayed) {
        doubt(epoch, epoch, "delayed");
      }
    }
  }

  /** A row near an epoch's edge may count in the next or the last, so those must agree. */
  private boolean surelyOverAround(
      List<Deliveries> judged, long from, long to, ToIntFunction<Counts> bad) {
    return LongStream.rangeClosed(-1, 1)
        .allMatch(
            shift ->
                limit.surelyOver(
                    sum(judged, from + shift, to + shift, bad),
                    MOST_LOST,
                    sum(judged, from + shift, to + shift, rows -> rows.received)));
  }

  /** Only a fault loses rows, so {@link Disturbances} says where this rule may be broken. */
  private void judgeLostRows() {
    for (long epoch = first; epoch <= last; epoch++) {
      if (surelyOverAround(parts, epoch - carry + 1, epoch, rows -> rows.surelyLost)) {
        BitSet stood = standing.surelyIn(ownPhones(epoch - carry - 1, epoch), epoch - 1);
        if (limit.surelyOver(
            standing.surelyOut(stood, epoch), MOST_LOST, phones(epoch).cardinality())) {
          surely.putIfAbsent(epoch, "lost");
        }
      }
    }
  }

  /** A row with no fix matters only while its phone has no other that stands. */
  private void judgeFixless() {
    for (long epoch = first; epoch <= last; epoch++) {
      BitSet fewest = union(parts, epoch - carry + 2, epoch - 1, rows -> rows.noFix);
      int out = mostFixless(epoch);
      int counted = standing.surelyIn(ownPhones(epoch - carry, epoch), epoch).cardinality();
      if (limit.surelyOver(
          standing.surelyOut(fewest, epoch), MOST_MISSED, phones(epoch).cardinality() + out)) {
        fail(epoch, epoch, "no_fix");
      } else if (limit.perhapsOver(out, MOST_MISSED, counted)) {
        doubt(epoch, epoch, "no_fix");
      }
    }
  }

  private void judgeAbsences() {
    int[] sizes =
        LongStream.rangeClosed(first, last).mapToInt(e -> phones(e).cardinality()).toArray();
    int[] counted =
        LongStream.rangeClosed(first, last)
            .mapToInt(e -> standing.surelyIn(ownPhones(e - carry, e), e).cardinality())
            .toArray();
    for (long epoch = first; epoch <= last; epoch++) {
      for (Duration window : Absences.WINDOWS) {
        long from = Math.max(first, epoch - (window.toMillis() - 1) / epochs.lengthMillis());
        double out = absences.meanOut(from, epoch);
        if (limit.surelyOver(out, MOST_OUT, out + mean(sizes, from, epoch))) {
          fail(epoch, epoch, "carry_too_short");
        } else if (limit.perhapsOver(out, MOST_OUT, mean(counted, from, epoch))) {
          doubt(epoch, epoch, "carry_too_short");
        }
      }
    }
  }

  /** The phones that may have left the source or the service area in an epoch. */
  private BitSet left(long epoch) {
    BitSet left = union(others, epoch, epoch, rows -> rows.reported);
    left.or(union(others, epoch, epoch, rows -> rows.outside));
    left.or(union(parts, epoch, epoch, rows -> rows.outside));
    return left;
  }

  private double mean(int[] byEpoch, long from, long to) {
    return Arrays.stream(byEpoch, (int) (from - first), (int) (to - first) + 1)
        .average()
        .orElseThrow();
  }

  private void judgeSize(long minPhones) {
    for (long epoch = first; minPhones > 0 && epoch <= last; epoch++) {
      if (limit.highest(standing.perhapsIn(phones(epoch), epoch).cardinality()) < minPhones) {
        fail(epoch, epoch + carry - 1, "min_phones");
      }
      BitSet own = standing.surelyIn(ownPhones(epoch - carry, epoch), epoch);
      if (limit.lowest(own.cardinality()) < minPhones) {
        doubt(epoch, epoch + carry - 1, "min_phones");
      }
    }
  }

  private void judgePauses(Deliveries part) {
    long oldMillis = maxDelayMillis - CLOCK_DOUBT_MILLIS;
    BitSet breaks = new BitSet();
    for (Pause pause : part.pausesOver(SHORTEST_BREAK_MILLIS)) {
      long end = Math.min(pause.toMillis(), epochs.endMillis(last + 1));
      long latest = epochs.at(end + CLOCK_DOUBT_MILLIS);
      long began = Math.max(first, epochs.at(pause.fromMillis() - CLOCK_DOUBT_MILLIS));
      breaks.set((int) (began - first), (int) (latest - first) + 1);
      if (end - pause.fromMillis() > oldMillis || pause.mostJump() > oldMillis) {
        long silent = Math.min(latest, epochs.at(pause.fromMillis() + oldMillis));
        doubt(silent, latest + carry - 1, "silent");
      }
      if (part.in(part.firstEpoch()).received >= SURELY_LARGE) {
        judgeSureBreak(pause, epochs.at(end - CLOCK_DOUBT_MILLIS));
      }
    }
    for (long epoch = first; epoch <= last; epoch++) {
      Counts rows = part.in(epoch);
      if (limit.perhapsOver(rows.lost, MOST_LOST, rows.received)) {
        breaks.set((int) (epoch - first), (int) (epoch - first) + 2);
      }
    }
    judgePossibleBreaks(part, breaks);
  }

  /** The feed's next report came no earlier than the epoch {@code resumed}. */
  private void judgeSureBreak(Pause pause, long resumed) {
    long sure = pause.fromMillis() + SURE_BREAK_MILLIS + CLOCK_DOUBT_MILLIS;
    long began = epochs.at(sure);
    began += pause.fromMillis() + CLOCK_DOUBT_MILLIS < epochs.referenceMillis(began) ? 0 : 1;
    long through = pause.leastJump() > SURE_BREAK_MILLIS ? resumed + carry - 1 : resumed - 1;
    // Under a long carry, a brief hole counts only if it can keep 2% of the phones out.
    boolean brief = Parameters.isLongCarry(carryMillis) && 3 * pause.leastJump() <= carryMillis;
    long tooLong = maxDelayMillis + 2 * CLOCK_DOUBT_MILLIS;
    fail(epochs.at(pause.fromMillis() + tooLong), resumed - 1, "silent");
    if (pause.leastJump() > tooLong) {
      fail(
          resumed + 1,
          brief ? resumed + pause.leastJump() / epochs.lengthMillis() : through,
          "hole");
    }
    if (began >= resumed) {
      return;
    }
    int then = phones(began).cardinality();
    for (long epoch = began; epoch <= Math.min(through, last); epoch++) {
      BitSet own = standing.surelyIn(ownPhones(began - carry, epoch), began - 1);
      if (limit.surelyOver(
          standing.surelyOut(own, epoch),
          brief && epoch >= resumed ? MOST_MISSED : MOST_LOST,
          then)) {
        fail(epoch, through, "break");
        return;
      }
    }
  }

  /** Breaks that follow each other within a carry are taken as one, which is the worse case. */
  private void judgePossibleBreaks(Deliveries part, BitSet breaks) {
    double share = part.in(first).received / sum(parts, first, first, c -> c.received);
    long through = Epochs.NONE;
    double ranOut = 0;
    int then = 0;
    for (long epoch = first; epoch <= last; epoch++) {
      if (epoch > through) {
        ranOut = 0;
        then = standing.surelyIn(ownPhones(epoch - carry, epoch), epoch - 1).cardinality();
      }
      through = breaks.get((int) (epoch - first)) ? epoch + carry - 1 : through;
      if (epoch <= through) {
        ranOut += standing.perhapsOut(standing.perhapsIn(phones(epoch), epoch - 1), epoch);
        then = Math.min(then, phones(epoch).cardinality());
        if (limit.perhapsOver(ranOut, MOST_LOST, then * share)) {
          doubt(epoch, epoch, "break");
        }
      }
    }
  }

  private void judgeNewPhones(long from) {
    boolean doubtful = false;
    for (long epoch = from; epoch <= last; epoch++) {
      BitSet reported = union(parts, epoch, epoch, rows -> rows.reported);
      BitSet won = union(parts, epoch, epoch, rows -> rows.won);
      if (limit.surelyOver(standing.surelyOut(won, epoch - 1), MOST_NEW, reported.cardinality())) {
        fail(epoch, epoch, "not_standing");
      }
      if (!reported.isEmpty()) {
        // A report that was made in an earlier epoch may have missed a whole carry of them.
        int fresh = standing.perhapsOut(reported, epoch - 1);
        doubtful =
            limit.perhapsOver(fresh, MOST_NEW, won.cardinality())
                || limit.perhapsOver(
                    (double) fresh * carry,
                    MOST_MISSED,
                    ownPhones(epoch - carry + 1, epoch).cardinality());
      }
      if (doubtful) {
        doubt(epoch, epoch, "not_standing");
      }
    }
  }

  /** Every phone that may be the source's in an epoch, or the one before. */
  private BitSet phones(long epoch) {
    return union(parts, epoch - carry - 1, epoch, rows -> rows.reported);
  }

  /** The phones that reported through this source in some epochs, and through no other. */
  private BitSet ownPhones(long from, long to) {
    BitSet own = union(parts, from, to, rows -> rows.won);
    own.andNot(union(others, from, to, rows -> rows.reported));
    return own;
  }

  private static BitSet union(
      Collection<Deliveries> feeds, long from, long to, Function<Counts, BitSet> phones) {
    BitSet all = new BitSet();
    for (Deliveries feed : feeds) {
      LongStream.rangeClosed(from, to).forEach(epoch -> all.or(phones.apply(feed.in(epoch))));
    }
    return all;
  }

  private static double sum(
      List<Deliveries> feeds, long from, long to, ToIntFunction<Counts> number) {
    return feeds.stream()
        .flatMap(feed -> LongStream.rangeClosed(from, to).mapToObj(feed::in))
        .mapToDouble(number::applyAsInt)
        .sum();
  }

  private void fail(long from, long to, String why) {
    LongStream.rangeClosed(from, to).forEach(epoch -> surely.putIfAbsent(epoch, why));
    doubt(from, to, why);
  }

  private void doubt(long from, long to, String why) {
    LongStream.rangeClosed(from, to).forEach(epoch -> perhaps.putIfAbsent(epoch, why));
  }
}
