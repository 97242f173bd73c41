package throng.checker.promise;

import static throng.checker.evidence.Deliveries.CLOCK_DOUBT_MILLIS;

import com.google.common.collect.ImmutableList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import throng.checker.evidence.Deliveries;
import throng.checker.evidence.Deliveries.Counts;
import throng.checker.evidence.Deliveries.Pause;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Source;

/**
 * Says when a source's feeds were given healthy input, so that its areas must be complete, and when
 * they broke a limit that the operator or the manual states. It knows nothing of how the proxies
 * judge. What servers do to a source is in {@link Disturbances}.
 */
final class SourceHealth {
  /** These feeds send every 5 ms, so anything longer is a pause. */
  private static final long PAUSE_MILLIS = 500;

  /** Input is healthy while no more than this share of it is amiss. */
  static final double MOST_AMISS = 0.01;

  private static final double MOST_MISSED = 0.02;

  /** The share of its phones that may be new, or out between two of their reports. */
  private static final double MOST_NOT_STANDING = 0.05;

  /** Those that are out are a mean over so many minutes of the clock, the present one included. */
  private static final ImmutableList<Integer> MINUTES = ImmutableList.of(2, 10, 60);

  private static final long MINUTE_MILLIS = 60_000;

  private final Epochs epochs;
  private final int carry;
  private final HeldBackLimit limit;
  private final StandingPhones standing;
  private final List<Deliveries> parts;
  private final Collection<Deliveries> others;
  private final Absences absences;
  private final long first;
  private final long last;
  private final Map<Long, String> amiss = new HashMap<>();
  private final Map<Long, String> troubles = new HashMap<>();

  /**
   * Reads the epochs up to {@code last}.
   *
   * @param fedBefore whether it may have had rows before the record, and so need not be new
   * @param others the feeds of all other sources
   */
  SourceHealth(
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
    limit = HeldBackLimit.ofSource(parameters);
    first = parts.stream().mapToLong(Deliveries::firstEpoch).min().orElseThrow();
    absences = new Absences(standing, epoch -> ownPhones(epoch, epoch), this::left, first, last);
    for (Deliveries part : parts) {
      if (!fedBefore) {
        LongStream.range(first, epochs.at(part.firstMillis() - CLOCK_DOUBT_MILLIS) + carry)
            .forEach(epoch -> amiss.put(epoch, "settling"));
      }
      trouble(first, epochs.at(part.firstMillis() + CLOCK_DOUBT_MILLIS), "settling");
      part.pausesOver(PAUSE_MILLIS).forEach(pause -> read(pause, limits.maxDelayMillis()));
    }
    for (long epoch = first; epoch <= last; epoch++) {
      readRows(epoch);
      readPhones(epoch, limits.minPhones());
    }
    readNewPhones();
  }

  /**
   * Reads for how long its phones were out between two reports.
   *
   * @param disturbed the epochs in which the proxies may not know a phone that comes back
   */
  void readAbsences(LongPredicate disturbed) {
    int most = 0;
    for (long each = first; each <= last; each++) {
      long epoch = each;
      most = Math.max(most, phones(epoch).cardinality());
      for (int minutes : MINUTES) {
        long minute = epochs.endMillis(epoch) / MINUTE_MILLIS - minutes + 1;
        long from = Math.max(first, epochs.at(minute * MINUTE_MILLIS - 1));
        double out =
            absences.meanOut(
                back -> back >= from && back <= epoch && !disturbed.test(back), epoch - from + 1);
        if (limit.surelyOver(out, MOST_NOT_STANDING, out + most) && !disturbed.test(epoch)) {
          amiss.putIfAbsent(epoch, "carry-too-short");
        }
      }
    }
  }

  private void readNewPhones() {
    BitSet known = new BitSet();
    for (long epoch = first; epoch <= last; epoch++) {
      BitSet fresh = union(parts, epoch, epoch, rows -> rows.won);
      BitSet reported = union(parts, epoch, epoch, rows -> rows.reported);
      known.or(standing.perhapsIn(fresh, epoch - 1));
      known.or(standing.troubled(epoch - 1));
      fresh.andNot(known);
      if (epoch >= first + carry
          && limit.surelyOver(fresh.cardinality(), MOST_NOT_STANDING, reported.cardinality())) {
        amiss.putIfAbsent(epoch, "not-standing");
      }
    }
  }

  /** A stated limit that it surely broke, or that its phones can't all have been heard yet. */
  Optional<String> surelyAmiss(long epoch) {
    return Optional.ofNullable(amiss.get(epoch));
  }

  /** Empty if its input was healthy for the whole last carry. */
  Optional<String> trouble(long epoch) {
    return epoch < first ? Optional.of("settling") : Optional.ofNullable(troubles.get(epoch));
  }

  /** Whether a feed was given nothing, or lost rows, in the last carry. */
  boolean wasInterrupted(long epoch) {
    return trouble(epoch).filter(List.of("silent", "pause", "lost")::contains).isPresent();
  }

  /** Whether it may have a tenth more phones than at first, so that its loss can't be told. */
  boolean mayHaveGrown(long epoch) {
    return phones(epoch).cardinality() > 1.1 * phones(first + carry).cardinality();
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

  private void read(Pause pause, long maxDelayMillis) {
    long end = Math.min(pause.toMillis(), epochs.endMillis(last + 1));
    long resumed = epochs.at(end + CLOCK_DOUBT_MILLIS);
    long perhapsSilent = maxDelayMillis - CLOCK_DOUBT_MILLIS;
    if (end - pause.fromMillis() > perhapsSilent || pause.jump() > perhapsSilent) {
      trouble(Math.min(resumed, epochs.at(pause.fromMillis() + perhapsSilent)), resumed, "silent");
    }
    LongStream.range(
            epochs.at(pause.fromMillis() + maxDelayMillis + 2 * CLOCK_DOUBT_MILLIS),
            epochs.at(end - CLOCK_DOUBT_MILLIS))
        .forEach(epoch -> amiss.putIfAbsent(epoch, "max-delay"));
    readInterruption(epochs.at(pause.fromMillis() - CLOCK_DOUBT_MILLIS), resumed, "pause");
  }

  /** Phones that go within a carry of an interruption can't be told from those that it cost. */
  private void readInterruption(long began, long resumed, String why) {
    int then = standing.surelyIn(ownPhones(began - carry, began), began - 1).cardinality();
    double gone = 0;
    for (long epoch = Math.max(first, began); epoch < resumed + carry && epoch <= last; epoch++) {
      gone += standing.perhapsOut(standing.perhapsIn(phones(epoch), epoch - 1), epoch);
      if (limit.perhapsOver(gone, MOST_AMISS, (double) then / parts.size())) {
        troubles.putIfAbsent(epoch, why);
      }
    }
  }

  private void readRows(long epoch) {
    for (Deliveries part : parts) {
      Counts rows = part.in(epoch);
      if (limit.perhapsOver(rows.lost, MOST_AMISS, rows.received)) {
        readInterruption(epoch, epoch + 1, "lost");
      }
      if (limit.perhapsOver(rows.old + rows.refused, MOST_AMISS, rows.received)) {
        // Later epochs are excused only by the phones that this has kept out of them.
        troubles.putIfAbsent(epoch, "late");
        readInterruption(epoch, epoch + 1, "late");
      }
      if (limit.perhapsOver(
          inLastCarry(part, epoch, each -> each.refused),
          MOST_AMISS,
          inLastCarry(part, epoch, each -> each.received))) {
        troubles.putIfAbsent(epoch, "refused");
      }
    }
  }

  private int inLastCarry(Deliveries part, long epoch, ToIntFunction<Counts> rows) {
    return LongStream.rangeClosed(epoch - carry + 1, epoch).mapToObj(part::in).mapToInt(rows).sum();
  }

  private void readPhones(long epoch, long minPhones) {
    int counted = standing.surelyIn(ownPhones(epoch - carry, epoch), epoch).cardinality();
    BitSet reported = union(parts, epoch, epoch, rows -> rows.reported);
    // A phone that was not in the last epoch may have been missed for a whole carry.
    double missed = (double) carry * standing.perhapsOut(reported, epoch - 1);
    if (epoch > first && limit.perhapsOver(missed, MOST_MISSED, counted)) {
      troubles.putIfAbsent(epoch, "new_phones");
    }
    if (limit.perhapsOver(mostFixless(epoch), MOST_MISSED, counted)) {
      troubles.putIfAbsent(epoch, "no_fix");
    }
    if (limit.lowest(counted) < minPhones) {
      trouble(epoch, epoch, "min_phones");
    }
    if (limit.highest(standing.perhapsIn(phones(epoch), epoch).cardinality()) < minPhones) {
      amiss.putIfAbsent(epoch, "min-phones");
    }
  }

  /** The phones that may have left the source or the service area in an epoch. */
  private BitSet left(long epoch) {
    BitSet left = union(others, epoch, epoch, rows -> rows.reported);
    left.or(union(others, epoch, epoch, rows -> rows.outside));
    left.or(union(parts, epoch, epoch, rows -> rows.outside));
    return left;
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

  /** A trouble lasts until a carry has passed since the start of its last epoch. */
  private void trouble(long from, long to, String why) {
    LongStream.range(from, to + carry).forEach(epoch -> troubles.putIfAbsent(epoch, why));
  }
}
