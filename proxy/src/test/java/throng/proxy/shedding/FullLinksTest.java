package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.model.Epochs;

/** The real shedder, behind links that fill before its cores or its memory do. */
class FullLinksTest {
  private static final int STEPS = 100;
  private static final int STEP_MILLIS = 100;

  /** The rows that the links carry in a step. */
  private static final int CARRIED = 5000;

  private static final int USUAL = CARRIED / 4;

  /** Feeds stop taking reports while so many rows lack a receipt. */
  private static final int UNRECEIPTED = 20 * CARRIED;

  private final Deque<Sent> queue = new ArrayDeque<>();
  private long now;
  private final LoadShedder shedder =
      new LoadShedder(
          new Epochs(STEPS * STEP_MILLIS),
          1000,
          new Capacity(Long.MAX_VALUE, Long.MAX_VALUE, 1000, 100L * STEPS * CARRIED),
          true,
          () -> now);

  private int carried = CARRIED;
  private long rowsCarried;
  private double busyMillis;
  private int epoch;
  private boolean othersAreQuick;

  /** The steps whose reports the feeds have taken. */
  private long taken;

  private record Sent(long at, long[] phones) {}

  /** {@code lateSteps} is how far behind the reports are as it ends. */
  private record Outcome(int share, long lateSteps) {}

  @ParameterizedTest
  @ValueSource(doubles = {1.3, 2, 5})
  void aLeapIsShedToWhatTheyCarryWithinItsFirstEpoch(double times) {
    run(3, USUAL);
    List<Outcome> leap = run(4, (int) (times * CARRIED));

    assertThat(leap.get(0).lateSteps).isLessThanOrEqualTo(times > 2 ? STEPS / 2 : 10);
    assertThat(leap.subList(1, 4)).allMatch(each -> each.lateSteps <= 10);
    assertThat(leap.get(3).share * times / Shedding.ALL).isBetween(0.3, 0.5);
    assertThat(run(3, USUAL).get(2).share).isEqualTo(Shedding.ALL);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soIsALoadThatGrowsPastThem(int twentiethsAnEpoch) {
    List<Outcome> growing =
        IntStream.range(0, 30)
            .mapToObj(each -> runEpoch(USUAL + each * twentiethsAnEpoch * CARRIED / 20, 0))
            .toList();

    assertThat(growing).allMatch(each -> each.lateSteps <= 20);
    assertThat(growing.subList(0, 15 / twentiethsAnEpoch))
        .allMatch(FullLinksTest::isWholeAndInTime);
    assertThat(run(3, USUAL).get(2).share).isEqualTo(Shedding.ALL);
  }

  @Test
  void aLoopThatWasOnlyColdHoldsTheShareDownForAFewEpochs() {
    carried = CARRIED / 2;
    run(2, CARRIED * 3 / 4);
    carried = CARRIED;

    assertThat(run(13, CARRIED * 3 / 4).get(12).share).isEqualTo(Shedding.ALL);
  }

  @Test
  void linksThatAreFullFromTheStartAreTriedOnceMore() {
    run(2, 2 * CARRIED);
    List<Outcome> later = run(16, 2 * CARRIED);

    assertThat(later).allMatch(each -> each.lateSteps <= 10);
    assertThat(later.subList(12, 16)).allMatch(each -> each.share * 2.0 / Shedding.ALL < 0.6);
  }

  @Test
  void oneProxysLinksSetNobodysShare() {
    othersAreQuick = true;
    run(3, USUAL);
    assertThat(run(2, 2 * CARRIED)).allMatch(each -> each.share == Shedding.ALL);
  }

  @Test
  void aStallOfTheUsualLoadShedsNothing() {
    run(3, USUAL);
    assertThat(runEpoch(USUAL, 40).share).isEqualTo(Shedding.ALL);
    assertThat(run(2, USUAL)).allMatch(each -> each.share == Shedding.ALL);
  }

  @ParameterizedTest
  @CsvSource({"10, 1", "10, 2", "40, 1", "40, 2", "90, 1"})
  void aStallWhileItShedsIsOverWithinAMinute(int stalledSteps, int timesUsual) {
    rampUp(timesUsual * USUAL);
    runShedEpoch(timesUsual * USUAL, stalledSteps);

    assertThat(run(8, timesUsual * USUAL).subList(5, 8)).allMatch(FullLinksTest::isWholeAndInTime);
  }

  @ParameterizedTest
  @CsvSource({"1, 20", "1, 14", "2, 20", "2, 14", "8, 20"})
  void soIsASpellInWhichItsHostIsSlow(int epochs, int timesSlower) {
    run(3, USUAL / 5);
    rampUp(USUAL);
    carried = CARRIED / timesSlower;
    for (int each = 0; each < epochs; each++) {
      runShedEpoch(USUAL, 0);
    }
    carried = CARRIED;

    assertThat(run(8, USUAL).subList(5, 8)).allMatch(FullLinksTest::isWholeAndInTime);
  }

  /** No backlog is left to show how quick the host is again. */
  @Test
  void andOneThatOutlastsItsQueue() {
    run(3, USUAL / 5);
    rampUp(USUAL);
    carried = CARRIED / 20;
    runShedEpoch(USUAL, 0);
    shedder.heard("other", Map.of((long) epoch, Shedding.ALL / 50), shedder.pace());
    runEpoch(USUAL, 0);
    carried = CARRIED;

    assertThat(run(8, USUAL).subList(5, 8)).allMatch(FullLinksTest::isWholeAndInTime);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void stallsThatComeAgainAndAgainDoNotKeepItShed(int period) {
    rampUp(USUAL);
    runShedEpoch(USUAL, 20);
    for (int each = 1; each < 12; each++) {
      runEpoch(USUAL, each % period == 0 ? 20 : 0);
    }

    assertThat(run(3, USUAL)).allMatch(FullLinksTest::isWholeAndInTime);
  }

  @ParameterizedTest
  @CsvSource({"1.3, 0", "2, 0", "5, 0", "1.3, 15", "2, 15", "2, 40"})
  void noStallLiftsTheLimitOfLinksThatAreReallyThin(double times, int stalledSteps) {
    run(3, USUAL);
    run(3, (int) (times * CARRIED));
    List<Outcome> later =
        IntStream.range(0, 24)
            .mapToObj(each -> runEpoch((int) (times * CARRIED), each % 5 == 0 ? stalledSteps : 0))
            .toList();

    assertThat(later).allMatch(each -> each.lateSteps <= 10);
    assertThat(later).allMatch(each -> each.share * times / Shedding.ALL < 0.6);
    assertThat(later.get(23).share * times / Shedding.ALL).isGreaterThan(0.4);
  }

  @Test
  void aSlowSpellInALeapIsOverWithinAMinute() {
    run(3, USUAL / 5);
    carried = CARRIED / 10;
    runEpoch(USUAL, 0);
    carried = CARRIED;

    assertThat(run(8, USUAL).subList(5, 8)).allMatch(FullLinksTest::isWholeAndInTime);
  }

  private static boolean isWholeAndInTime(Outcome outcome) {
    return outcome.share == Shedding.ALL && outcome.lateSteps <= 10;
  }

  private void rampUp(int phonesAStep) {
    for (int each = 0; each < 4; each++) {
      runShedEpoch(phonesAStep, 0);
    }
  }

  /** Another proxy, whose cores are cold, has it take two fifths of the phones. */
  private void runShedEpoch(int phonesAStep, int stalledSteps) {
    shedder.heard("other", Map.of((long) epoch, Shedding.ALL * 2 / 5), shedder.pace());
    runEpoch(phonesAStep, stalledSteps);
  }

  private List<Outcome> run(int epochs, int phonesAStep) {
    return IntStream.range(0, epochs).mapToObj(each -> runEpoch(phonesAStep, 0)).toList();
  }

  private Outcome runEpoch(int phonesAStep, int stalledSteps) {
    int heard = Shedding.ALL;
    for (int step = 0; step < STEPS; step++, now += STEP_MILLIS) {
      shedder.heard("other", Map.of(), othersAreQuick ? Pace.UNLIMITED : shedder.pace());
      shedder.copying(
          new LinkUse(
              queue.isEmpty() ? 0 : now - queue.getFirst().at, rowsCarried / 2, busyMillis));
      shedder.tick(now, List.of("other"));
      heard = step % 10 == 0 ? shedder.admitted(epoch) : heard;
      if (step == 25) {
        shedder.forgetThrough(epoch - 1);
      }
      while (taken <= now / STEP_MILLIS && unreceipted() < UNRECEIPTED) {
        send(taken++ % STEPS, phonesAStep, heard);
      }
      long before = rowsCarried;
      while (step >= stalledSteps && rowsCarried - before < carried && !queue.isEmpty()) {
        rowsCarried += carry(queue.remove().phones);
      }
      busyMillis +=
          STEP_MILLIS
              * (queue.isEmpty() ? Math.min(1, (double) (rowsCarried - before) / carried) : 1);
    }
    long lateSteps = now / STEP_MILLIS - taken + unreceipted() / CARRIED;
    return new Outcome(shedder.admitted(epoch++), lateSteps);
  }

  private void send(long step, int phones, int share) {
    int batch = USUAL / 5;
    for (long first = step * phones; first < (step + 1) * phones; first += batch) {
      queue.add(
          new Sent(
              now,
              LongStream.range(first, first + batch)
                  .map(HashCommon::murmurHash3)
                  .filter(phone -> Shedding.admits(phone, share))
                  .toArray()));
    }
  }

  private long unreceipted() {
    return queue.stream().mapToLong(each -> each.phones.length).sum();
  }

  private int carry(long[] phones) {
    Rows rows = new Rows(new byte[phones.length * Rows.BYTES]);
    for (int row = 0; row < phones.length; row++) {
      rows.set(row, phones[row], 0, 0, 0, 0, 0);
    }
    shedder.held(epoch, new Parcel(1, 0, 0, rows.bytes()));
    return phones.length;
  }
}
