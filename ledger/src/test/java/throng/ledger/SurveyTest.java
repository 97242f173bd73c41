package throng.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.ledger.Standing.State;

class SurveyTest {
  private static final Position LOG = new Position(4, 100);
  private static final Instant CLOCK_AT_ZERO = Instant.EPOCH;

  @ParameterizedTest(name = "{0} voters need {1} others")
  @CsvSource({"1, 0", "3, 2", "4, 2", "5, 3"})
  void theAnswersMustMeetEveryMajority(int voters, int needed) {
    Roster roster = roster("abcde".substring(0, voters), "");
    for (int answers = 0; answers < voters; answers++) {
      Survey survey = survey(roster, "bcde".substring(0, answers));
      assertThat(survey.shortfall().isEmpty()).isEqualTo(answers >= needed);
    }
  }

  @Test
  void aChangeOfMembersNeedsBothTheOldAndTheNew() {
    Roster joint = roster("abcd", "abc");
    assertThat(survey(joint, "bd").shortfall()).contains("waits to hear from 1 of: c (no answer)");
    assertThat(survey(joint, "bc").shortfall()).isEmpty();
  }

  @Test
  void theNewestLogNamesTheVoters() {
    Standing self = new Standing("a", State.BLANK, 0, Position.NONE, roster("abc", ""));
    Survey survey = new Survey(self, answers(roster("abcde", ""), "bc"));
    assertThat(survey.shortfall()).isPresent();
    assertThat(survey.floor()).isEqualTo(LOG);
  }

  @Test
  void aTermEndsUnlessItsLeaderOrEveryoneAnswered() {
    Roster roster = roster("abcde", "");
    assertThat(survey(roster, "bcd").fence(CLOCK_AT_ZERO)).isEqualTo(LOG.term() + 1);
    assertThat(survey(roster, "bcde").fence(CLOCK_AT_ZERO)).isZero();
    List<Standing> withLeader = new ArrayList<>(answers(roster, "bc"));
    withLeader.add(new Standing("d", State.LEADING, LOG.term(), LOG, roster));
    assertThat(new Survey(blank("a", roster), withLeader).fence(CLOCK_AT_ZERO)).isZero();
  }

  @Test
  void onlyAColdStartMovesToTheClocksTerm() {
    Roster roster = roster("abc", "");
    Instant now = Instant.parse("2027-01-05T17:00:00Z");
    assertThat(survey(roster, "bc").fence(now))
        .isEqualTo(Position.termAt(LOG.term(), now))
        .isGreaterThan(LOG.term() + 1);
    List<Standing> withOpen = new ArrayList<>(answers(roster, "b"));
    withOpen.add(new Standing("c", State.OPEN, LOG.term(), LOG, roster));
    assertThat(new Survey(blank("a", roster), withOpen).fence(now)).isZero();
  }

  @Test
  void onlyAMajorityThatIsThroughItsGatesProvesALogForeign() {
    Roster roster = roster("abcde", "");
    Standing self = new Standing("a", State.GATED, 9, new Position(9, 50), roster);
    List<Standing> others = new ArrayList<>(answers(roster, "b"));
    others.add(new Standing("c", State.FOLLOWING, 8, LOG, roster));
    others.add(new Standing("d", State.LEADING, 8, LOG, roster));
    assertThat(new Survey(self, others).foreign()).isFalse();
    others.add(new Standing("e", State.OPEN, 9, LOG, roster));
    assertThat(new Survey(self, others).foreign()).isFalse();
    others.set(0, new Standing("b", State.OPEN, 8, LOG, roster));
    assertThat(new Survey(self, others).foreign()).isTrue();
  }

  @Test
  void emptyDisksStartOnlyANewCluster() {
    Roster roster = roster("abc", "");
    List<Standing> blanks = List.of(blank("b", roster), blank("c", roster));
    Standing damaged = new Standing("a", State.DAMAGED, 0, Position.NONE, roster);
    assertThat(new Survey(blank("a", roster), blanks).shortfall()).isEmpty();
    assertThat(new Survey(answers(roster, "a").get(0), blanks).shortfall()).isPresent();
    assertThat(new Survey(damaged, blanks).shortfall()).isPresent();
  }

  @Test
  void aRecoveryStillNeedsAMajorityAndStartsAGeneration() {
    Roster roster = roster("abcde", "");
    Standing self = marked("a", roster);
    assertThat(new Survey(self, List.of(blank("b", roster))).shortfall()).isPresent();
    Survey survey = new Survey(self, List.of(blank("b", roster), blank("c", roster)));
    assertThat(survey.shortfall()).isEmpty();
    assertThat(survey.fence(CLOCK_AT_ZERO)).isEqualTo(Position.firstTermOf(1));
  }

  @Test
  void whoeverHearsOfARecoveryJoinsIt() {
    Roster roster = roster("abc", "");
    Survey survey =
        new Survey(blank("a", roster), List.of(marked("b", roster), blank("c", roster)));
    assertThat(survey.fence(CLOCK_AT_ZERO)).isEqualTo(Position.firstTermOf(1));
  }

  @Test
  void theGateHoldsCandidatesAndLeadersToTheFloor() {
    Gate gate = new Gate();
    assertThat(gate.admitsLeader(9)).isFalse();
    assertThat(gate.admitsCandidate(9, LOG)).isFalse();
    gate.open(survey(roster("abc", ""), "bc"));
    assertThat(gate.admitsLeader(3)).isFalse();
    assertThat(gate.admitsLeader(4)).isTrue();
    assertThat(gate.admitsCandidate(4, LOG)).isFalse();
    assertThat(gate.admitsCandidate(5, new Position(4, 99))).isFalse();
    assertThat(gate.admitsCandidate(5, LOG)).isTrue();
  }

  @Test
  void aRecoveryClosesAnOpenGate() {
    Gate gate = new Gate();
    Roster roster = roster("abc", "");
    gate.open(survey(roster, "bc"));
    gate.promise(LOG.term() + 1, () -> blank("a", roster));
    assertThat(gate.isOpen()).isTrue();
    gate.promise(Position.firstTermOf(1), () -> blank("a", roster));
    assertThat(gate.isOpen()).isFalse();
  }

  @Test
  void aRecoveryIsNotStartedUnderALeader() {
    Roster roster = roster("abc", "");
    List<Standing> leader = List.of(new Standing("b", State.LEADING, LOG.term(), LOG, roster));
    Survey survey = new Survey(marked("a", roster), leader);
    assertThat(survey.shortfall()).isPresent();
    assertThat(survey.fence(CLOCK_AT_ZERO)).isZero();
  }

  private static Survey survey(Roster roster, String answering) {
    return new Survey(blank("a", roster), answers(roster, answering));
  }

  private static Standing marked(String name, Roster roster) {
    return new Standing(name, State.MARKED, LOG.term(), LOG, roster);
  }

  private static Standing blank(String name, Roster roster) {
    return new Standing(name, State.BLANK, 0, Position.NONE, roster);
  }

  private static List<Standing> answers(Roster roster, String names) {
    return letters(names).stream()
        .map(name -> new Standing(name, State.GATED, LOG.term(), LOG, roster))
        .toList();
  }

  private static Roster roster(String voters, String former) {
    return new Roster(
        Maps.toMap(letters(voters), name -> name + ":1"),
        Map.of(),
        Maps.toMap(letters(former), name -> name + ":1"));
  }

  private static List<String> letters(String names) {
    return names.chars().mapToObj(Character::toString).toList();
  }
}
