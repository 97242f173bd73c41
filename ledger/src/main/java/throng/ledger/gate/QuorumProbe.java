package throng.ledger.gate;

import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.ledger.gate.MemberStatus.State;
import throng.ledger.log.LogPosition;
import throng.ledger.log.MemberConfiguration;
import throng.model.Quorum;

/**
 * One round of answers to a starting member, and what they prove.
 *
 * <p>The member must assume that it has forgotten votes and entries. Each decision that it took
 * part in is also known to the rest of some majority, so it needs answers from a set that meets
 * every such majority: both others of three voters, or three others of five.
 */
public final class QuorumProbe {
  private static final Comparator<MemberStatus> BY_LOG = Comparator.comparing(MemberStatus::last);

  private final MemberStatus self;
  private final List<MemberStatus> answers;
  private final MemberStatus newest;
  private final List<MemberStatus> voters;
  private final boolean forced;

  public QuorumProbe(MemberStatus self, List<MemberStatus> answers) {
    this.self = self;
    this.answers = answers;
    this.newest = Collections.max(withSelf(answers).toList(), BY_LOG);
    this.voters = answers.stream().filter(answer -> configuration().votes(answer.name())).toList();
    // A cluster that has a leader has lost no majority, whatever the operator thought.
    this.forced =
        withSelf(voters).anyMatch(member -> member.state() == State.MARKED)
            && voters.stream().noneMatch(voter -> voter.state() == State.LEADING);
  }

  /** The members as the newest log has them. Settings and disks may both be older. */
  public MemberConfiguration configuration() {
    return newest.roster();
  }

  /** The log that no candidate may fall short of. */
  LogPosition floor() {
    return voters.stream().max(BY_LOG).map(MemberStatus::last).orElse(LogPosition.NONE);
  }

  long term() {
    return withSelf(voters).mapToLong(MemberStatus::term).max().orElseThrow();
  }

  /**
   * Whether this member's log is of a history that the others have lost. Its last entry's leader
   * had a majority's votes, so one of any majority that is through its gates knows of that term.
   */
  public boolean foreign() {
    List<MemberStatus> unaware =
        answers.stream()
            .filter(other -> other.state().open() && other.term() < self.last().term())
            .toList();
    Set<String> names = unaware.stream().map(MemberStatus::name).collect(Collectors.toSet());
    return unaware.stream()
        .max(BY_LOG)
        .filter(theirs -> theirs.roster().hasMajorityIn(names))
        .isPresent();
  }

  /**
   * Whether waiting can't help: every voter has answered, and too many have had to set their logs
   * aside. An empty disk is left to the operator, who may yet mount the right one.
   */
  public boolean hasLostMajorityForGood() {
    return self.state() == State.DAMAGED
        && configuration().votes(self.name())
        && allAnswered()
        && shortfall().isPresent()
        && voters.stream()
            .noneMatch(voter -> voter.state() == State.BLANK || voter.state().current());
  }

  /** Whether a recovery needs other voters, since no majority of the log's can ever meet. */
  public boolean mustReplaceVoters(Predicate<String> revoked) {
    return recovering()
        && !configuration()
            .hasMajorityIn(
                Sets.filter(configuration().everyone().keySet(), name -> !revoked.test(name)));
  }

  /**
   * The end of this member's log, if it is the one to give that log these members: the first by
   * name of those with the newest log, once most of the new voters answer.
   */
  public Optional<LogPosition> logToHandTo(MemberConfiguration members) {
    MemberStatus first =
        Collections.min(present(), BY_LOG.reversed().thenComparing(MemberStatus::name));
    Set<String> names = present().stream().map(MemberStatus::name).collect(Collectors.toSet());
    boolean turn = first.name().equals(self.name()) && members.hasMajorityIn(names);
    return Optional.of(self.last()).filter(last -> turn && !last.equals(LogPosition.NONE));
  }

  /**
   * The members with the newest log, if this voter must copy that for a recovery to keep it. It can
   * elect only a voter that its own log or settings name, and only if they give it a vote too.
   */
  public List<String> logsToCopy() {
    List<String> holders =
        answers.stream()
            .filter(other -> self.last().before(other.last()) && other.last().equals(newest.last()))
            .map(MemberStatus::name)
            .toList();
    boolean canElect =
        self.roster().votes(self.name())
            && holders.stream()
                .allMatch(name -> configuration().votes(name) && self.roster().votes(name));
    return recovering() && configuration().votes(self.name()) && !canElect ? holders : List.of();
  }

  /** This member, and those that answered. */
  List<MemberStatus> present() {
    return withSelf(answers).toList();
  }

  LogPosition newestLog() {
    return newest.last();
  }

  /** Why these answers are too few; empty if they are enough. */
  public Optional<String> shortfall() {
    for (Set<String> electorate : configuration().electorates()) {
      List<String> others = electorate.stream().filter(name -> !name.equals(self.name())).toList();
      List<String> missing = others.stream().filter(name -> !vouches(name)).toList();
      int majority = Quorum.of(electorate.size());
      int needed =
          recovering()
              ? majority - (electorate.size() - others.size())
              : Math.min(others.size(), electorate.size() - majority + 1);
      int more = needed - (others.size() - missing.size());
      if (more > 0) {
        return Optional.of(
            "waits to hear from %d of: %s%s"
                .formatted(
                    more,
                    String.join(", ", missing.stream().map(this::label).toList()),
                    advice(missing)));
      }
    }
    return Optional.empty();
  }

  /**
   * The term that the voters must first promise to keep to; 0 if their answers stand as they are.
   * When all start together, their disks may be from a backup, so they leave behind every term that
   * they could have reached by {@code now}.
   */
  public long fence(Instant now) {
    return Math.max(termToEndDoubt(), coldStart() ? LogPosition.termAt(term(), now) : 0);
  }

  /**
   * A leader that has not answered may hold an entry that this member acknowledged and then forgot.
   * One more copy would commit it, above the floor. So unless the leader or every voter has
   * answered, its term must end.
   */
  private long termToEndDoubt() {
    if (forced && !recoveryUnderWay()) {
      return LogPosition.firstTermOf(
          Math.max(LogPosition.generationOf(term()), newest.last().generation()) + 1);
    }
    boolean leaderAnswered =
        voters.stream().anyMatch(voter -> voter.state() == State.LEADING && voter.term() == term());
    return leaderAnswered || allAnswered() || term() == 0 || !configuration().votes(self.name())
        ? 0
        : term() + 1;
  }

  /** Whether every voter has answered, so that no candidate or leader is unheard. */
  public boolean allAnswered() {
    return configuration().electorates().stream()
        .flatMap(Set::stream)
        .allMatch(name -> name.equals(self.name()) || answer(name).isPresent());
  }

  /** Whether this is a voter, and every voter that it can hear is at its gate too. */
  private boolean coldStart() {
    return configuration().votes(self.name())
        && voters.stream().noneMatch(voter -> voter.state().open());
  }

  boolean recovering() {
    return forced || recoveryUnderWay();
  }

  /** Whether a new generation has been promised, but has written nothing yet. */
  private boolean recoveryUnderWay() {
    return LogPosition.generationOf(term()) > newest.last().generation();
  }

  /** An empty disk proves nothing, unless the cluster is new. */
  private boolean vouches(String name) {
    boolean newCluster =
        newest.last().equals(LogPosition.NONE)
            && withSelf(voters).noneMatch(member -> member.state() == State.DAMAGED);
    return answer(name)
        .filter(voter -> voter.state().remembers() || newCluster || recovering())
        .isPresent();
  }

  private String advice(List<String> missing) {
    return missing.stream().anyMatch(name -> answer(name).isPresent())
        ? "; if most voters' disks are lost for good, run 'throng node recover'"
        : "";
  }

  private String label(String name) {
    return name + (answer(name).isPresent() ? " (has lost its log)" : " (no answer)");
  }

  private Optional<MemberStatus> answer(String name) {
    return voters.stream().filter(voter -> voter.name().equals(name)).findFirst();
  }

  private Stream<MemberStatus> withSelf(List<MemberStatus> others) {
    return Stream.concat(Stream.of(self), others.stream());
  }
}
