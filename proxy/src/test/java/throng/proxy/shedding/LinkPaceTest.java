package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Fast links with so many feeds that a queue always stands. */
class LinkPaceTest {
  private static final int RATE = 80_000_000;

  private final LinkPace links = new LinkPace(10_000);
  private long now;
  private long rows;

  @Test
  void theyAreNotFullWhileTheyHaveTimeToSpare() {
    run(5, RATE * 7 / 10);
    assertThat(links.reports()).isEqualTo(Pace.UNLIMITED);
  }

  @Test
  void onceTheyAreMostOfWhatTheyCarryIsUsed() {
    run(2, RATE);
    for (int epoch = 0; epoch < 5; epoch++) {
      assertThat(links.reports()).isBetween(RATE * 3L / 4, RATE * 9L / 10);
      run(1, (int) links.reports());
    }
  }

  private void run(int epochs, int reports) {
    for (int step = 1; step <= epochs * 100; step++) {
      now += 100;
      rows += reports / 100;
      links.took(reports / 100);
      links.note(new LinkUse(now, rows / 2, rows * 10_000.0 / RATE), now);
      if (links.isBackedUp() && links.areFull(reports, true, now)) {
        links.measure(reports, now);
      }
      if (step % 100 == 0) {
        links.plan(RATE);
      }
    }
  }
}
