package throng.checker.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.checker.fault.Round.Blow;
import throng.checker.fault.Schedule.Severity;

class ScheduleTest {
  @Test
  void aSeedSettlesTheRounds() {
    assertThat(rounds(1, Severity.ANY))
        .isEqualTo(rounds(1, Severity.ANY))
        .isNotEqualTo(rounds(2, Severity.ANY));
  }

  @Test
  void everyKindVictimAndStepComesUp() {
    List<Round> rounds = rounds(1, Severity.ANY);
    List<Blow> blows = rounds.stream().flatMap(round -> round.blows().stream()).toList();

    assertThat(rounds).extracting(Round::step).contains(EpochStep.values());
    assertThat(blows).extracting(Blow::kind).contains(FaultKind.values());
    assertThat(blows).extracting(Blow::victim).contains(Victim.values());
  }

  @Test
  void onlyTheHarshestScheduleLeavesTheBudget() {
    assertThat(rounds(1, Severity.WITHIN_BUDGET)).allMatch(Round::withinBudget);
    assertThat(rounds(1, Severity.WORST_MOMENT)).allMatch(Round::withinBudget);
    assertThat(rounds(1, Severity.ANY)).anyMatch(round -> !round.withinBudget());
  }

  @Test
  void noRoundDestroysMoreThanOneServersDataAndOneProxysOrAll() {
    for (Round round : rounds(1, Severity.ANY)) {
      List<Victim> robbed =
          round.blows().stream().filter(blow -> blow.kind().losesData()).map(Blow::victim).toList();

      // A gateway holds only copies.
      assertThat(robbed)
          .isSubsetOf(
              Victim.LEADER, Victim.FOLLOWER, Victim.PROXIES, Victim.STORAGE, Victim.GATEWAY);
      assertThat(robbed.containsAll(List.of(Victim.LEADER, Victim.FOLLOWER))).isFalse();
    }
  }

  @Test
  void onceEachHasOneRoundOfEveryKindWhateverTheTime() {
    Schedule schedule = Schedule.onceEach(1, EnumSet.allOf(FaultKind.class));
    List<FaultKind> struck = new ArrayList<>();

    while (schedule.hasNext(false)) {
      schedule.next().blows().stream().map(Blow::kind).distinct().forEach(struck::add);
    }

    assertThat(struck).containsExactly(FaultKind.values());
  }

  @Test
  void faultsInTurnAreWithinTheBudget() {
    assertThat(rounds(1, Severity.WITHIN_BUDGET).stream().flatMap(round -> round.blows().stream()))
        .extracting(Blow::kind)
        .contains(FaultKind.KILLS_IN_TURN, FaultKind.REMOVALS_IN_TURN)
        .doesNotContain(FaultKind.CLOCK_JUMP, FaultKind.LOST_HOUR);
  }

  private static List<Round> rounds(long seed, Severity severity) {
    Schedule schedule = new Schedule(seed, EnumSet.allOf(FaultKind.class), severity);
    return Stream.generate(schedule::next).limit(2000).toList();
  }
}
