package throng.rivals.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.CloakedObjects;
import throng.model.Parameters;

/** The study's first night. */
class ObserversTest {
  private static final long SEED = PrivacyStudy.FIRST_SEED;
  private static final Night NIGHT = new Night(SEED, 400_000, PrivacyStudy.EPOCHS);

  private static List<Scores> scores = List.of();

  @BeforeAll
  static void observe() {
    scores =
        new PrivacyStudy(List.of(Parameters.defaultMargin(Parameters.DEFAULT_K))).observe(NIGHT);
  }

  @ParameterizedTest
  @CsvSource({
    "DRIVER_ALONE, 50, 10",
    "DRIVER_BY_RESIDENTS, 50, 10",
    "FOUND, 70, 5",
    "LINKED, 50, 1",
    "SPELLS, 85, 62",
    "TIMELINES, 70, 5",
    "CROSSINGS, 5, 0.1",
    "LOST, 5, 1",
    "VISITOR, 99, 10",
    "RETURN, 99, 1"
  })
  void anObserverBeatsThePlainCloakAndNotThrongs(
      PrivacyMeasure measure, double plain, double throng) {
    assertThat(scores.get(0).percent(measure)).as("plain, seed %d", SEED).isGreaterThan(plain);
    assertThat(scores.get(1).percent(measure)).as("Throng, seed %d", SEED).isLessThan(throng);
  }

  @Test
  void cloakingAnEpochTwiceWouldShowOnlyTheLostPhones() {
    assertThat(scores).allMatch(each -> each.percent(PrivacyMeasure.RIGHT_IF_CLOAKED_TWICE) == 100);
  }

  @Test
  void thePlainCloakIsAFairRival() {
    Parameters parameters = NIGHT.phones.parameters;
    Release plain = NIGHT.opening(new PlainScheme(parameters));
    CloakedObjects objects = plain.objects();

    assertThat(objects.weights().asList()).allMatch(weight -> weight >= parameters.k());
    assertThat(plain.total()).isEqualTo(NIGHT.opening(new ThrongScheme(parameters)).total());
  }
}
