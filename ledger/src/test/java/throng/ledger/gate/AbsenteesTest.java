package throng.ledger.gate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.ledger.gate.MemberStatus.State;
import throng.ledger.log.LogPosition;
import throng.ledger.log.MemberConfiguration;

/** Whom the empty voter {@code a} waits for, once {@code b} has been told to recover. */
class AbsenteesTest {
  private static final MemberConfiguration VOTERS =
      new MemberConfiguration(Map.of("a", "a:1", "b", "b:1", "c", "c:1"), Map.of(), Map.of());
  private static final MemberStatus SURVIVOR =
      new MemberStatus("c", State.GATED, 4, new LogPosition(4, 100), VOTERS);

  private Duration now = Duration.ZERO;
  private final Absentees absentees =
      new Absentees(
          "revoked"::equals,
          new Ticker() {
            @Override
            public long read() {
              return now.toNanos();
            }
          });

  @Test
  void aLogThatWasShownIsGivenUpOnlyByName() {
    assertThat(round(empty("b"), SURVIVOR)).isEmpty();
    assertThat(round(marked())).isPresent();
    now = Duration.ofDays(1);
    assertThat(round(marked("d")).orElseThrow()).contains("waits for c", "--without c");
    assertThat(round(marked("c"))).isEmpty();
  }

  @Test
  void soIsAMemberThatCallsButWhoseAnswersComeTooLate() {
    absentees.calledBy(Set.of("d"));
    assertThat(round(marked(), empty("c"))).isPresent();
    now = Duration.ofDays(1);
    assertThat(round(marked(), empty("c")).orElseThrow()).contains("waits for d");
  }

  @Test
  void oneThatOnlyAListNamesHasAMinuteFromTheCommand() {
    absentees.expect(Set.of("d", "revoked"));
    assertThat(round(empty("b"))).isEmpty();
    now = Duration.ofHours(1);
    assertThat(round(marked()).orElseThrow()).contains("up to a minute for c, d,", "c,d'");
    now = now.plusMinutes(1);
    assertThat(round(marked())).isEmpty();
  }

  @Test
  void evenIfAnOldLogsCatalogIsHeardOfLast() {
    absentees.expect(Set.of("d"));
    absentees.expect(Set.of("revoked"));
    assertThat(round(marked(), SURVIVOR).orElseThrow()).contains("up to a minute for d,");
  }

  @Test
  void oneThatHadNothingIsNotWaitedFor() {
    assertThat(round(empty("b"), empty("c"))).isEmpty();
    assertThat(round(marked())).isEmpty();
  }

  private Optional<String> round(MemberStatus... answers) {
    return absentees.after(new QuorumProbe(empty("a"), List.of(answers)));
  }

  private static MemberStatus empty(String name) {
    return new MemberStatus(name, State.BLANK, 0, LogPosition.NONE, VOTERS);
  }

  private static MemberStatus marked(String... without) {
    return new MemberStatus(
        "b", State.MARKED, 0, LogPosition.NONE, VOTERS, Set.of(without), LogPosition.NONE);
  }
}
