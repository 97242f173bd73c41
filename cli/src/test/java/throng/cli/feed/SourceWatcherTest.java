package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.SourceRule;
import throng.model.SourceStatus;
import throng.model.SourceStatus.Failure;

class SourceWatcherTest {
  private static final int START_EPOCHS = 8;

  private final List<String> notes = new ArrayList<>();
  private final SourceWatcher watcher = new SourceWatcher(notes::add);
  private long epoch = 1000;

  @Test
  void anOrdinaryStartIsNoNews() {
    hear(1, failure(SourceRule.SILENT, Double.NaN));
    hear(2, failure(SourceRule.NOT_STANDING, 1));
    hear(3, failure(SourceRule.SETTLING, Double.NaN));
    hear(5);

    assertThat(notes).isEmpty();
  }

  @Test
  void aBrokenRuleIsToldOnceAndSoIsItsEnd() {
    hear(5, failure(SourceRule.DELAYED, 0.2));
    hear(2);

    assertThat(notes).hasSize(2).endsWith("source west is complete");
    assertThat(notes.get(0))
        .startsWith("source west is not complete (delayed, part 1/2): its rows come late")
        .contains("throng source set west max-delay=");
    assertThatNoException().isThrownBy(watcher::check);
  }

  @Test
  void phonesThatNeverComeBackAreToldOnceTheStartIsOver() {
    hear(START_EPOCHS + 2, failure(SourceRule.NOT_STANDING, 1));

    assertThat(notes)
        .singleElement()
        .asString()
        .contains("not-standing", "100% of its reports", "set carry=");
  }

  @Test
  void aRunFailsIfMostOfItsPhonesAreMissingButNotForAFew() {
    hear(3, failure(SourceRule.CARRY_TOO_SHORT, 0.1));
    assertThatNoException().isThrownBy(watcher::check);
    hear(3, failure(SourceRule.CARRY_TOO_SHORT, 0.8));
    assertThatIOException().isThrownBy(watcher::check).withMessageContaining("set carry=");
    hear(1);
    assertThatNoException().isThrownBy(watcher::check);
  }

  private static Failure failure(SourceRule rule, double share) {
    return new Failure(rule, 1, share);
  }

  private void hear(int epochs, Failure... failures) {
    for (int i = 0; i < epochs; i++) {
      watcher.heard(
          new SourceStatus(
              "west", epoch++, failures.length == 0, 1000, 2, 25_000, 0, List.of(failures)),
          START_EPOCHS);
    }
  }
}
