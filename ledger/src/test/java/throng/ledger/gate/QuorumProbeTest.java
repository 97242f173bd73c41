package throng.ledger.gate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.ledger.gate.MemberStatus.State;
import throng.ledger.log.LogPosition;
import throng.ledger.log.MemberConfiguration;

class QuorumProbeTest {
  private static final LogPosition LOG = new LogPosition(4, 100);
  private static final Instant CLOCK_AT_ZERO = Instant.EPOCH;

  @ParameterizedTest(name = "{0} voters need {1} others")
  @CsvSource({"1, 0", "3, 2", "4, 2", "5, 3"})
  void theAnswersMustMeetEveryMajority(int voters, int needed) {
    MemberConfiguration configuration = configuration("abcde".substring(0, voters), "");
    for (int answers = 0; answers < voters; answers++) {
      QuorumProbe probe = probe(configuration, "bcde".substring(0, answers));
      assertThat(probe.shortfall().isEmpty()).isEqualTo(answers >= needed);
    }
  }

  @Test
  void aChangeOfMembersNeedsBothTheOldAndTheNew() {
    MemberConfiguration joint = configuration("abcd", "abc");
    assertThat(probe(joint, "bd").shortfall()).contains("waits to hear from 1 of: c (no answer)");
    assertThat(probe(joint, "bc").shortfall()).isEmpty();
  }

  @Test
  void theNewestLogNamesTheVoters() {
    MemberStatus self =
        new MemberStatus("a", State.BLANK, 0, LogPosition.NONE, configuration("abc", ""));
    QuorumProbe probe = new QuorumProbe(self, answers(configuration("abcde", ""), "bc"));
    assertThat(probe.shortfall()).isPresent();
    assertThat(probe.floor()).isEqualTo(LOG);
  }

  @Test
  void aTermEndsUnlessItsLeaderOrEveryoneAnswered() {
    MemberConfiguration configuration = configuration("abcde", "");
    assertThat(probe(configuration, "bcd").fence(CLOCK_AT_ZERO)).isEqualTo(LOG.term() + 1);
    assertThat(probe(configuration, "bcde").fence(CLOCK_AT_ZERO)).isZero();
    List<MemberStatus> withLeader = new ArrayList<>(answers(configuration, "bc"));
    withLeader.add(new MemberStatus("d", State.LEADING, LOG.term(), LOG, configuration));
    assertThat(new QuorumProbe(blank("a", configuration), withLeader).fence(CLOCK_AT_ZERO))
        .isZero();
  }

  @Test
  void onlyAColdStartMovesToTheClocksTerm() {
    MemberConfiguration configuration = configuration("abc", "");
    Instant now = Instant.parse("2027-01-05T17:00:00Z");
    assertThat(probe(configuration, "bc").fence(now))
        .isEqualTo(LogPosition.termAt(LOG.term(), now))
        .isGreaterThan(LOG.term() + 1);
    List<MemberStatus> withOpen = new ArrayList<>(answers(configuration, "b"));
    withOpen.add(new MemberStatus("c", State.OPEN, LOG.term(), LOG, configuration));
    assertThat(new QuorumProbe(blank("a", configuration), withOpen).fence(now)).isZero();
  }

  @Test
  void onlyAMajorityThatIsThroughItsGatesProvesALogForeign() {
    MemberConfiguration configuration = configuration("abcde", "");
    MemberStatus self =
        new MemberStatus("a", State.GATED, 9, new LogPosition(9, 50), configuration);
    List<MemberStatus> others = new ArrayList<>(answers(configuration, "b"));
    others.add(new MemberStatus("c", State.FOLLOWING, 8, LOG, configuration));
    others.add(new MemberStatus("d", State.LEADING, 8, LOG, configuration));
    assertThat(new QuorumProbe(self, others).foreign()).isFalse();
    others.add(new MemberStatus("e", State.OPEN, 9, LOG, configuration));
    assertThat(new QuorumProbe(self, others).foreign()).isFalse();
    others.set(0, new MemberStatus("b", State.OPEN, 8, LOG, configuration));
    assertThat(new QuorumProbe(self, others).foreign()).isTrue();
  }

  @Test
  void emptyDisksStartOnlyANewCluster() {
    MemberConfiguration configuration = configuration("abc", "");
    List<MemberStatus> blanks = List.of(blank("b", configuration), blank("c", configuration));
    MemberStatus damaged = new MemberStatus("a", State.DAMAGED, 0, LogPosition.NONE, configuration);
    assertThat(new QuorumProbe(blank("a", configuration), blanks).shortfall()).isEmpty();
    assertThat(new QuorumProbe(answers(configuration, "a").get(0), blanks).shortfall()).isPresent();
    assertThat(new QuorumProbe(damaged, blanks).shortfall()).isPresent();
  }

  @Test
  void aRecoveryStillNeedsAMajorityAndStartsAGeneration() {
    MemberConfiguration configuration = configuration("abcde", "");
    MemberStatus self = marked("a", configuration);
    assertThat(new QuorumProbe(self, List.of(blank("b", configuration))).shortfall()).isPresent();
    QuorumProbe probe =
        new QuorumProbe(self, List.of(blank("b", configuration), blank("c", configuration)));
    assertThat(probe.shortfall()).isEmpty();
    assertThat(probe.fence(CLOCK_AT_ZERO)).isEqualTo(LogPosition.firstTermOf(1));
  }

  @Test
  void whoeverHearsOfARecoveryJoinsIt() {
    MemberConfiguration configuration = configuration("abc", "");
    QuorumProbe probe =
        new QuorumProbe(
            blank("a", configuration),
            List.of(marked("b", configuration), blank("c", configuration)));
    assertThat(probe.fence(CLOCK_AT_ZERO)).isEqualTo(LogPosition.firstTermOf(1));
  }

  @Test
  void theGateHoldsCandidatesAndLeadersToTheFloor() {
    StartGate gate = new StartGate();
    assertThat(gate.admitsLeader(9)).isFalse();
    assertThat(gate.admitsCandidate(9, LOG)).isFalse();
    gate.open(probe(configuration("abc", ""), "bc"));
    assertThat(gate.admitsLeader(3)).isFalse();
    assertThat(gate.admitsLeader(4)).isTrue();
    assertThat(gate.admitsCandidate(4, LOG)).isFalse();
    assertThat(gate.admitsCandidate(5, new LogPosition(4, 99))).isFalse();
    assertThat(gate.admitsCandidate(5, LOG)).isTrue();
  }

  @Test
  void aRecoveryClosesAnOpenGate() {
    StartGate gate = new StartGate();
    MemberConfiguration configuration = configuration("abc", "");
    gate.open(probe(configuration, "bc"));
    gate.promise(LOG.term() + 1, () -> blank("a", configuration));
    assertThat(gate.isOpen()).isTrue();
    gate.promise(LogPosition.firstTermOf(1), () -> blank("a", configuration));
    assertThat(gate.isOpen()).isFalse();
  }

  @Test
  void aRecoveryIsNotStartedUnderALeader() {
    MemberConfiguration configuration = configuration("abc", "");
    List<MemberStatus> leader =
        List.of(new MemberStatus("b", State.LEADING, LOG.term(), LOG, configuration));
    QuorumProbe probe = new QuorumProbe(marked("a", configuration), leader);
    assertThat(probe.shortfall()).isPresent();
    assertThat(probe.fence(CLOCK_AT_ZERO)).isZero();
  }

  @Test
  void aVoterThatIsNoneByItsOwnLogCopiesTheNewest() {
    MemberConfiguration now = configuration("abc", "");
    List<MemberStatus> survivor = List.of(marked("b", now));

    assertThat(new QuorumProbe(blank("a", now), survivor).logsToCopy()).isEmpty();
    assertThat(new QuorumProbe(blank("a", configuration("bcd", "")), survivor).logsToCopy())
        .containsExactly("b");
  }

  @Test
  void oneMemberWithTheNewestLogHandsItOnOnceMostNewVotersAnswer() {
    MemberConfiguration old = configuration("axy", "");
    MemberConfiguration next = configuration("abc", "");
    MemberStatus a = marked("a", old);
    MemberStatus b = marked("b", old);
    MemberStatus empty = blank("a", next);

    assertThat(new QuorumProbe(a, List.of(b)).logToHandTo(next)).contains(LOG);
    assertThat(new QuorumProbe(b, List.of(a)).logToHandTo(next)).isEmpty();
    assertThat(new QuorumProbe(a, List.of()).logToHandTo(next)).isEmpty();
    assertThat(new QuorumProbe(b, List.of(empty)).logToHandTo(next)).contains(LOG);
    assertThat(new QuorumProbe(empty, List.of(b)).logToHandTo(next)).isEmpty();
    assertThat(new QuorumProbe(empty, List.of(blank("b", next))).logToHandTo(next)).isEmpty();
  }

  private static QuorumProbe probe(MemberConfiguration configuration, String answering) {
    return new QuorumProbe(blank("a", configuration), answers(configuration, answering));
  }

  private static MemberStatus marked(String name, MemberConfiguration configuration) {
    return new MemberStatus(name, State.MARKED, LOG.term(), LOG, configuration);
  }

  private static MemberStatus blank(String name, MemberConfiguration configuration) {
    return new MemberStatus(name, State.BLANK, 0, LogPosition.NONE, configuration);
  }

  private static List<MemberStatus> answers(MemberConfiguration configuration, String names) {
    return letters(names).stream()
        .map(name -> new MemberStatus(name, State.GATED, LOG.term(), LOG, configuration))
        .toList();
  }

  private static MemberConfiguration configuration(String voters, String former) {
    return new MemberConfiguration(
        Maps.toMap(letters(voters), name -> name + ":1"),
        Map.of(),
        Maps.toMap(letters(former), name -> name + ":1"));
  }

  private static List<String> letters(String names) {
    return names.chars().mapToObj(Character::toString).toList();
  }
}
