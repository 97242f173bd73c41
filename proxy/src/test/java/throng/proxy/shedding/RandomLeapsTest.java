package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.Epochs;

/**
 * The real shedder under leaps of any size and moment, from a cold start, from few phones and from
 * many. It runs beside a model of one core that scans early, and of a feed that sends twice a
 * second and hears once. Replay one seed with {@code -Dseed=N}, or run more with {@code -Dseeds=N}.
 */
class RandomLeapsTest {
  /** So many reports of known phones keep the core busy for three quarters of the time. */
  private static final int BEST = 3_000_000;

  private static final int EPOCH_MILLIS = 10_000;
  private static final int STEP_MILLIS = 100;
  private static final int SEND_MILLIS = 500;
  private static final int PASS_MILLIS = 2000;
  private static final int LONGEST_PASS_MILLIS = 1000;
  private static final int GRACE_MILLIS = 1000;

  /** Of the 4 s after the close, the rest is for the cloak, the ledger and storage. */
  private static final int TALLY_MILLIS = 3000;

  /** This part of a phone's cost is left for the close. */
  private static final double CLOSING = 0.2;

  private static final int LEAP_EPOCHS = 7;
  private static final int RECOVERY_EPOCHS = 6;

  private final List<Epoch> epochs = new ArrayList<>();
  private final Deque<Scan> core = new ArrayDeque<>();
  private long now;
  private LoadShedder shedder;

  /** Whether phones come and go as cheaply as on warm code, in memory that has been used. */
  private boolean cheap;

  private double extra;
  private int slowdown = 1;

  /** The part of the rows for which it rests, so that its early scans do not report them. */
  private double rested;

  private int usual;
  private int inHand;
  private boolean othersAdd = true;

  private record Scan(long endsAt, CompletableFuture<Long> done) {}

  private static final class Epoch {
    /** The usual phones that have reported, and the leap's. */
    double usual;

    double others;
    long held;
    int heard = Shedding.ALL;

    /** What its early scans have done, and at which share. */
    double offeredDone;

    double workDone;
    int guess;
    boolean cutShort;
    boolean frozen;
    int share;
    long tallyMillis;

    double offered() {
      return usual + others;
    }
  }

  static LongStream seeds() {
    Long only = Long.getLong("seed");
    return only == null ? LongStream.range(0, Long.getLong("seeds", 6)) : LongStream.of(only);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyEpochIsInTimeAndAllIsWholeAMinuteAfterwards(long seed) {
    Random random = new Random(HashCommon.murmurHash3(seed + 1));
    boolean cold = seed % 3 == 0;
    usual = seed % 3 == 1 ? BEST / 30 : random.nextInt(BEST / 5, BEST * 2 / 5);
    int dear = random.nextInt(4, 8);
    extra = cheap ? Math.max(0.5, dear - 4) : dear;
    int others = (int) (BEST * random.nextDouble(0.7, 5));
    long room = random.nextBoolean() ? BEST * 2 / 3 : 3L * BEST;
    long begin = cold ? 0 : 5 * EPOCH_MILLIS + random.nextInt(20) * SEND_MILLIS;
    int fall = (int) (begin / EPOCH_MILLIS) + LEAP_EPOCHS;
    Capacity capacity = new Capacity(Long.MAX_VALUE, room, 100_000, BEST * 4 / 3);
    shedder = new LoadShedder(new Epochs(EPOCH_MILLIS), 1000, capacity, true, () -> now);

    for (long time = 0; inHand <= fall + RECOVERY_EPOCHS; time += STEP_MILLIS) {
      step(time, time >= begin && time < (long) fall * EPOCH_MILLIS ? others : 0);
    }

    String what = "%d and from %d ms %d more, room for %d".formatted(usual, begin, others, room);
    List<Epoch> sealed = epochs.subList(0, inHand);
    for (int number = 0; number < inHand; number++) {
      // At any share, a leap in an epoch's last seconds leaves its usual phones to be taken out.
      boolean ambushed = number == begin / EPOCH_MILLIS && begin % EPOCH_MILLIS >= 7500;
      assertThat(epochs.get(number).tallyMillis)
          .as("epoch %d of %s", number, what)
          .isLessThanOrEqualTo(TALLY_MILLIS + (ambushed ? millis(shedding() * usual) : 0));
    }
    double unheard = (usual + others) * (SEND_MILLIS + 1000.0) / EPOCH_MILLIS;
    assertThat(sealed.stream().map(each -> each.held))
        .as(what)
        .allMatch(rows -> rows <= 2 * Math.min(room, BEST) + unheard);
    Epoch last = epochs.get(fall - 1);
    assertThat(last.offered() * last.share / Shedding.ALL).as(what).isGreaterThan(BEST / 3.0);
    assertThat(epochs.get(fall + RECOVERY_EPOCHS).share).as(what).isEqualTo(Shedding.ALL);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void andSoWithCheapPhones(long seed) {
    cheap = true;
    everyEpochIsInTimeAndAllIsWholeAMinuteAfterwards(seed);
  }

  @Test
  @ExpectedToFail(
      value = "core-16: a leap's tally takes 4.2 s, where 3.5 are allowed",
      withExceptions = AssertionError.class)
  void soIsALeapFromFewPhonesInAnEpochsLastSecond() {
    everyEpochIsInTimeAndAllIsWholeAMinuteAfterwards(28);
  }

  @Test
  void andTheSecondEpochOfATwentyfoldLeap() {
    everyEpochIsInTimeAndAllIsWholeAMinuteAfterwards(35);
  }

  @Test
  @ExpectedToFail(
      value = "core-16: a leap's second tally takes 4.8 s, where 3 are allowed",
      withExceptions = AssertionError.class)
  void andThatOfALeapWhosePhonesAreCheap() {
    andSoWithCheapPhones(35);
  }

  @Test
  @ExpectedToFail(
      value = "core-16: a leap's tally takes 3.4 s, where 3 are allowed",
      withExceptions = AssertionError.class)
  void andALeapThreeSecondsBeforeAnEpochsEnd() {
    andSoWithCheapPhones(38);
  }

  /** The scans of its first two epochs are so many times slower. */
  @ParameterizedTest
  @CsvSource({"3, 0.3, 3", "6, 0.3, 4", "6, 0.5, 5", "3, 0.7, 5"})
  void aStartOnColdCodeHoldsNoLaterEpochDown(int timesSlower, double load, int wholeFrom) {
    extra = 1;
    rested = 0.5;
    Capacity capacity = new Capacity(Long.MAX_VALUE, Long.MAX_VALUE, 100_000, BEST * 4 / 3);
    shedder = new LoadShedder(new Epochs(EPOCH_MILLIS), 1000, capacity, true, () -> now);

    for (long time = 0; inHand <= wholeFrom + 2; time += STEP_MILLIS) {
      slowdown = time < 2 * EPOCH_MILLIS ? timesSlower : 1;
      step(time, (int) (load * BEST));
    }

    List<Epoch> sealed = epochs.subList(0, inHand);
    assertThat(sealed).allMatch(each -> each.tallyMillis <= TALLY_MILLIS);
    assertThat(sealed.subList(wholeFrom, inHand)).allMatch(each -> each.share == Shedding.ALL);
  }

  /** It has yet to learn from the ledger that the other proxies have these phones. */
  @Test
  void aSlowProxyThatHasJustReturnedShedsNothingByItself() {
    othersAdd = false;
    usual = BEST / 2;
    extra = 7;
    Capacity capacity = new Capacity(Long.MAX_VALUE, Long.MAX_VALUE, 100_000, 10L * BEST);
    shedder = new LoadShedder(new Epochs(EPOCH_MILLIS), 1000, capacity, true, () -> now);

    for (long time = 0; time < EPOCH_MILLIS; time += STEP_MILLIS) {
      step(time, 0);
    }

    assertThat(shedder.addingRate()).isPositive();
    assertThat(shedder.shares()).isEmpty();
  }

  private void step(long time, int others) {
    while (!core.isEmpty() && core.getFirst().endsAt <= time) {
      now = core.getFirst().endsAt;
      core.removeFirst().done.complete(now);
    }
    now = time;
    int open = (int) (now / EPOCH_MILLIS);
    if (open == epochs.size()) {
      epochs.add(new Epoch());
    }
    shedder.heard("other", Map.of(), shedder.pace());
    shedder.heardAdding("other", othersAdd ? shedder.addingRate() : 0);
    shedder.tick(now, List.of("other"));
    if (now % 1000 == 0) {
      epochs.get(open).heard = shedder.admitted(open);
    }
    if (now % SEND_MILLIS == SEND_MILLIS - STEP_MILLIS) {
      send(open, others);
    }
    Epoch next = epochs.get(inHand);
    long untilClose = (inHand + 1L) * EPOCH_MILLIS + GRACE_MILLIS - now;
    if (!next.frozen && untilClose <= 0) {
      tally(next, now + untilClose);
    } else if (!next.frozen
        && core.isEmpty()
        && (next.cutShort || untilClose % PASS_MILLIS < 1000)) {
      scanEarly(next);
    }
  }

  private void send(int number, int others) {
    Epoch epoch = epochs.get(number);
    int sends = EPOCH_MILLIS / SEND_MILLIS;
    long turn = now % EPOCH_MILLIS / SEND_MILLIS;
    epoch.usual += usual / sends;
    epoch.others += others / sends;
    long[] phones =
        LongStream.concat(
                LongStream.range(turn * (usual / sends), (turn + 1) * (usual / sends)),
                LongStream.range(turn * (others / sends), (turn + 1) * (others / sends))
                    .map(phone -> ~phone))
            .map(HashCommon::murmurHash3)
            .filter(phone -> Shedding.admits(phone, epoch.heard))
            .toArray();
    Rows rows = new Rows(new byte[phones.length * Rows.BYTES]);
    for (int row = 0; row < phones.length; row++) {
      rows.set(row, phones[row], 0, 0, 0, 0, 0);
    }
    epoch.held += phones.length;
    shedder.held(number, new Parcel(1, 0, 0, rows.bytes()));
  }

  private void scanEarly(Epoch epoch) {
    int likely = shedder.likelyAdmitted(inHand);
    boolean keeps = likely <= epoch.guess && shedder.isNear(inHand, epoch.guess);
    int share = keeps ? epoch.guess : likely;
    double undoing = turnTo(epoch, share);
    double fresh = shedder.offered(inHand) - epoch.offeredDone;
    double due = (1 - CLOSING) * work(epoch, share) - epoch.workDone;
    double part = Math.min(1, LONGEST_PASS_MILLIS / Math.max(1.0, (double) millis(due)));
    epoch.cutShort = part < 1;
    if (fresh > 0) {
      epoch.offeredDone += part * fresh;
      epoch.workDone += part * due;
      shedder.timingEarlyScan(
          inHand, share, scan(undoing + part * due).thenApply(at -> (1 - rested) * part * fresh));
    }
  }

  /** A higher share undoes all early work, and a lower one some. Gives what that costs. */
  private double turnTo(Epoch epoch, int share) {
    int kept = share > epoch.guess ? 0 : share;
    double undone = shedding() * epoch.offeredDone * (epoch.guess - kept) / Shedding.ALL;
    epoch.workDone *= (double) kept / Math.max(1, epoch.guess);
    epoch.offeredDone = kept == 0 ? 0 : epoch.offeredDone;
    epoch.guess = share;
    return undone;
  }

  private void tally(Epoch epoch, long closedAt) {
    epoch.frozen = true;
    epoch.share = shedder.admitted(inHand);
    double work = turnTo(epoch, epoch.share) + work(epoch, epoch.share) - epoch.workDone;
    shedder
        .timingTally(inHand, scan(work))
        .thenRun(
            () -> {
              epoch.tallyMillis = now - closedAt;
              int[] byShard = new int[Shards.COUNT];
              Arrays.fill(
                  byShard, (int) (epoch.offered() * epoch.share / Shedding.ALL / Shards.COUNT));
              shedder.counted(byShard, epoch.share);
              shedder.forgetThrough(inHand++);
            });
  }

  /** Of the epoch in hand so far, in reports of known phones. */
  private double work(Epoch epoch, int share) {
    Epoch before = inHand == 0 ? new Epoch() : epochs.get(inHand - 1);
    double seen = Math.min(epoch.usual, before.usual) + Math.min(epoch.others, before.others);
    double added = epoch.offered() * share - seen * Math.min(share, before.share);
    return (epoch.offered() * share + extra * added) / Shedding.ALL;
  }

  /** Taking a phone out again costs so many reports. */
  private double shedding() {
    return cheap ? 1.5 : 2;
  }

  private CompletableFuture<Long> scan(double work) {
    long from = core.isEmpty() ? now : core.getLast().endsAt;
    core.add(new Scan(from + slowdown * millis(work), new CompletableFuture<>()));
    return core.getLast().done;
  }

  private static long millis(double work) {
    return (long) Math.max(0, work * Pace.BUSY * EPOCH_MILLIS / BEST);
  }
}
