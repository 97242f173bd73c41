package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.Epochs;

/** The real shedder, beside a model of tables in which each phone is either known or new. */
class NewPhonesTest {
  /** So many reports of known phones keep the core busy for three quarters of the time. */
  private static final int BEST = 3_000_000;

  private static final int USUAL = 1_100_000;
  private static final int EPOCH_MILLIS = 10_000;
  private static final int STEPS = 20;

  private long elapsed;
  private final LoadShedder shedder =
      new LoadShedder(
          new Epochs(EPOCH_MILLIS),
          1000,
          new Capacity(Long.MAX_VALUE, Long.MAX_VALUE, 100_000, 4_000_000),
          true,
          () -> elapsed);
  private BitSet tables = new BitSet();
  private int extraForNewPhones = 6;
  private int heldShards = Shards.COUNT;
  private long epoch = 1000;

  /** {@code guess} is the share that early scans would begin with, a second in. */
  private record Outcome(int share, int guess, int counted, long scanMillis) {}

  @ParameterizedTest
  @CsvSource({"2, 4", "4, 6", "2, 7", "2, 1", "4, 2", "2, 3"})
  void noEpochOfALeapTakesLongerThanItLasts(int times, int extra) {
    extraForNewPhones = extra;
    run(4, USUAL, 1);

    List<Outcome> leap = run(12, times * BEST, 1);

    assertThat(leap).allMatch(each -> each.scanMillis < EPOCH_MILLIS);
    assertThat(leap.get(0).guess).isBetween(leap.get(0).share, leap.get(0).share * 5 / 4);
    assertThat(leap.get(11).counted).isGreaterThan(BEST * 6 / 10);
    assertThat(run(3, USUAL, 1).get(2).share).isEqualTo(Shedding.ALL);
  }

  @Test
  @ExpectedToFail("core-16: a proxy that has timed no large epoch lets too many new phones in")
  void norOneOfALeapFromFewPhones() {
    run(4, USUAL / 10, 1);
    assertThat(run(1, 2 * BEST, 1)).allMatch(each -> each.scanMillis < EPOCH_MILLIS);
  }

  @Test
  void aRiseThatTheCoreKeepsUpWithIsTakenWhole() {
    run(4, USUAL, 1);
    assertThat(run(1, BEST * 8 / 10, 1))
        .allMatch(each -> each.share == Shedding.ALL && each.guess == Shedding.ALL);
  }

  @Test
  void aBacklogOfKnownPhonesIsTakenWhole() {
    run(4, USUAL, 1);
    assertThat(run(2, USUAL, 2)).allMatch(each -> each.share == Shedding.ALL);
  }

  @Test
  void soAreTheShardsOfADeadProxy() {
    heldShards = Shards.COUNT / 2;
    run(4, 2 * USUAL, 1);
    heldShards = Shards.COUNT;
    assertThat(run(2, 2 * USUAL, 1))
        .allMatch(each -> each.share == Shedding.ALL && each.guess == Shedding.ALL);
  }

  private List<Outcome> run(int epochs, int phones, int reportsEach) {
    return IntStream.range(0, epochs).mapToObj(each -> runEpoch(phones, reportsEach)).toList();
  }

  private Outcome runEpoch(int phones, int reportsEach) {
    int guess = 0;
    int perStep = phones * reportsEach / STEPS;
    for (int step = 0; step <= STEPS; step++) {
      shedder.heard("other", Map.of(), shedder.pace());
      shedder.tick(epoch * EPOCH_MILLIS + step * EPOCH_MILLIS / STEPS, List.of("other"));
      guess = step == STEPS / 10 ? shedder.likelyAdmitted(epoch) : guess;
      if (step < STEPS) {
        offer(
            IntStream.range(step * perStep, (step + 1) * perStep)
                .map(row -> (int) (row * 1_000_003L % phones)));
      }
    }
    int share = shedder.admitted(epoch);
    BitSet next = new BitSet();
    int[] byShard = new int[Shards.COUNT];
    long work = 0;
    for (int phone = 0; phone < phones; phone++) {
      if (Shedding.admits(phone, share)) {
        next.set(phone);
        byShard[Shards.of(phone)]++;
        work += isHeld(phone) ? reportsEach + (tables.get(phone) ? 0 : extraForNewPhones) : 0;
      }
    }
    tables = next;
    long millis = work * EPOCH_MILLIS * 3 / 4 / BEST;
    CompletableFuture<Long> scan = new CompletableFuture<>();
    shedder.timingScan(epoch, scan);
    elapsed += millis;
    scan.complete(elapsed);
    shedder.counted(byShard, share);
    shedder.forgetThrough(epoch++);
    return new Outcome(share, guess, next.cardinality(), millis);
  }

  private boolean isHeld(int phone) {
    return Shards.of(phone) < heldShards;
  }

  private void offer(IntStream phones) {
    int share = shedder.admitted(epoch);
    int[] sent = phones.filter(phone -> isHeld(phone) && Shedding.admits(phone, share)).toArray();
    Rows rows = new Rows(new byte[sent.length * Rows.BYTES]);
    for (int row = 0; row < sent.length; row++) {
      rows.set(row, sent[row], 0, 0, 0, 0, 0);
    }
    shedder.held(epoch, new Parcel(1, 0, 0, rows.bytes()));
  }
}
