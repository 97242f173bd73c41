package throng.checker.fault;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.checker.evidence.OldHours;
import throng.checker.fault.Round.Blow;

/**
 * The rounds of a run, drawn from its seed alone. No round but {@link FaultKind#LOST_HOUR} destroys
 * the data of two storage servers, or of several proxies short of all, since the cluster then needs
 * an operator.
 */
public final class Schedule {
  /** How much a round may harm. */
  public enum Severity {
    /** Always the leader and a storage server together, as an epoch closes. */
    WORST_MOMENT,
    /** At most one proxy and one storage server, or one site. */
    WITHIN_BUDGET,
    /** Also gateways, majorities and the whole cluster. */
    ANY
  }

  /** Over a day, so that some questions take the path of long windows. */
  public static final int USUAL_OLD_HOURS = 48;

  /** Within a run's retention. */
  private static final int MOST_OLD_HOURS = 700;

  private static final long SHORTEST_HOLD_MILLIS = 1_000;
  private static final long ONCE_HOLD_MILLIS = 2_000;
  private static final long USUAL_HOLD_MILLIS = 7_000;
  private static final long LONGEST_HOLD_MILLIS = 90_000;
  private static final int LONG_HOLD_ONE_IN = 12;

  /** Long enough for several epochs to be sealed without whoever is cut off. */
  private static final long LONGEST_INTAKE_HOLD_MILLIS = 15_000;

  private static final int INTAKE_ROUND_ONE_IN = 5;

  private static final int LONE_ROUND_ONE_IN = 5;

  /** The blows that have a round to themselves. */
  private static final List<Blow> LONE =
      List.of(
          new Blow(FaultKind.NO_DESCRIPTORS, Victim.SERVERS),
          new Blow(FaultKind.CLOCK_JUMP, Victim.MOST_PROXIES),
          new Blow(FaultKind.LOST_HOUR, Victim.SERVERS),
          new Blow(FaultKind.KILLS_IN_TURN, Victim.FOLLOWER),
          new Blow(FaultKind.REMOVALS_IN_TURN, Victim.STORAGE),
          new Blow(FaultKind.SLOW_FOLLOWER, Victim.FOLLOWER),
          new Blow(FaultKind.THIN_FOLLOWER, Victim.FOLLOWER),
          new Blow(FaultKind.SITE, Victim.SITE),
          new Blow(FaultKind.ROLLING_RESTART, Victim.FOLLOWER),
          new Blow(FaultKind.QUICK_SUCCESSION, Victim.FOLLOWER),
          new Blow(FaultKind.DEAD_FEED, Victim.WESTERN_FEED),
          new Blow(FaultKind.TAKEOVER, Victim.WESTERN_FEED),
          new Blow(FaultKind.OVERLOAD, Victim.INTAKE),
          new Blow(FaultKind.CLOSED_FEED, Victim.WESTERN_FEED),
          new Blow(FaultKind.DEAD_PRODUCER, Victim.MAIN_PART),
          new Blow(FaultKind.DEPLOY, Victim.HEALTHY_FEEDS),
          new Blow(FaultKind.SWITCH_OFF, Victim.HEALTHY_FEEDS),
          new Blow(FaultKind.NO_FIX, Victim.WESTERN_FEED),
          new Blow(FaultKind.LAPSE, Victim.MAIN_PART));

  private final SplittableRandom random;

  /** Draws the rounds at the intake, which come between the others and change none of them. */
  private final SplittableRandom intake;

  /** Likewise, for the {@link #LONE} rounds. */
  private final SplittableRandom lone;

  private final Set<FaultKind> kinds;
  private final Severity severity;
  private final List<Blow> loneBlows;

  /** The blows still to come, if each kind strikes just once. */
  private @Nullable Queue<Blow> remaining;

  private int oldHours = USUAL_OLD_HOURS;
  private boolean coldStart;

  /** A schedule of the faults in {@code kinds}, which is not empty. */
  public Schedule(long seed, Set<FaultKind> kinds, Severity severity) {
    SplittableRandom root = new SplittableRandom(seed);
    this.random = root.split();
    this.intake = root.split();
    this.lone = root.split();
    this.kinds = Set.copyOf(kinds);
    this.severity = severity;
    loneBlows =
        LONE.stream()
            .filter(blow -> kinds.contains(blow.kind()))
            .filter(this::fitsSeverity)
            .toList();
    boolean replaces = severity == Severity.WITHIN_BUDGET && kinds.contains(FaultKind.REPLACE);
    if (severity != Severity.ANY
        && !replaces
        && loneBlows.isEmpty()
        && Collections.disjoint(kinds, Sets.union(Victim.LEADER.kinds(), Victim.STORAGE.kinds()))) {
      throw new IllegalArgumentException("this run can't have any of the faults " + kinds);
    }
  }

  /** One short round for each of {@code kinds}, in their usual order, however long that takes. */
  public static Schedule onceEach(long seed, Set<FaultKind> kinds) {
    Schedule schedule = new Schedule(seed, kinds, Severity.ANY);
    schedule.remaining = new ArrayDeque<>(kinds.stream().sorted().map(Schedule::typical).toList());
    return schedule;
  }

  private static Blow typical(FaultKind kind) {
    Victim victim =
        Stream.of(Victim.STORAGE, Victim.LEADER, Victim.EVERYONE)
            .filter(each -> each.kinds().contains(kind))
            .findFirst()
            .orElse(Victim.STORAGE);
    return LONE.stream()
        .filter(blow -> blow.kind() == kind)
        .findFirst()
        .orElse(new Blow(kind, victim));
  }

  private boolean fitsSeverity(Blow blow) {
    return severity == Severity.ANY
        || (severity == Severity.WITHIN_BUDGET
            && new Round(EpochStep.TAKE, 0, List.of(blow), 0).withinBudget());
  }

  /** Sets how many hours storage holds at the start, if the faults need any. */
  public Schedule withOldHours(int hours) {
    if (hours < OldHours.FEWEST || hours > MOST_OLD_HOURS) {
      throw new IllegalArgumentException(
          "the old hours must be from " + OldHours.FEWEST + " to " + MOST_OLD_HOURS);
    }
    oldHours = hours;
    return this;
  }

  /** Sets whether the first round strikes without waiting for {@code status --check} to pass. */
  public Schedule withColdStart(boolean coldStart) {
    this.coldStart = coldStart;
    return this;
  }

  boolean startsCold() {
    return coldStart;
  }

  /** How many hours storage holds at the start. */
  public int oldHours() {
    return kinds.stream().anyMatch(FaultKind::needsOldHours) ? oldHours : 0;
  }

  /** Whether another round follows. */
  boolean hasNext(boolean timeLeft) {
    return remaining == null ? timeLeft : !remaining.isEmpty();
  }

  public boolean isOnceEach() {
    return remaining != null;
  }

  public boolean uses(FaultKind kind) {
    return kinds.contains(kind);
  }

  /** The next round. It has no blows if those that it drew are not allowed. */
  Round next() {
    if (remaining != null) {
      Blow blow = remaining.remove();
      return switch (blow.kind()) {
        case SLOW, SLOW_LINK ->
            new Round(
                EpochStep.TAKE,
                USUAL_HOLD_MILLIS,
                List.of(blow, new Blow(blow.kind(), Victim.LEADER)),
                lone.nextLong());
        case SLOW_FOLLOWER, THIN_FOLLOWER ->
            new Round(EpochStep.TAKE, USUAL_HOLD_MILLIS, List.of(blow), lone.nextLong());
        default -> new Round(EpochStep.TAKE, ONCE_HOLD_MILLIS, List.of(blow), lone.nextLong());
      };
    }
    if (!loneBlows.isEmpty() && lone.nextInt(LONE_ROUND_ONE_IN) == 0) {
      Blow blow = loneBlows.get(lone.nextInt(loneBlows.size()));
      long hold = lone.nextLong(SHORTEST_HOLD_MILLIS, USUAL_HOLD_MILLIS);
      return new Round(EpochStep.TAKE, hold, List.of(blow), lone.nextLong());
    }
    if (severity == Severity.ANY && intake.nextInt(INTAKE_ROUND_ONE_IN) == 0) {
      return nextAtIntake();
    }
    boolean worst = severity == Severity.WORST_MOMENT;
    List<EpochStep> steps =
        List.copyOf(EnumSet.range(worst ? EpochStep.FREEZE : EpochStep.TAKE, EpochStep.ANSWER));
    EpochStep step = steps.get(random.nextInt(steps.size()));
    long longest = random.nextInt(LONG_HOLD_ONE_IN) == 0 ? LONGEST_HOLD_MILLIS : USUAL_HOLD_MILLIS;
    long hold = random.nextLong(SHORTEST_HOLD_MILLIS, longest);
    List<Blow> blows = new ArrayList<>();
    if (worst) {
      draw(blows, Victim.LEADER, kind -> true);
      draw(blows, Victim.STORAGE, kind -> true);
    } else if (severity == Severity.ANY && random.nextInt(4) == 0) {
      drawBeyondBudget(blows);
    } else {
      drawWithinBudget(blows);
    }
    return new Round(step, hold, blows, random.nextLong());
  }

  /** A round that keeps reports from the sealer in mid-epoch, and so puts coverage to the test. */
  private Round nextAtIntake() {
    Victim victim = intake.nextInt(4) == 0 ? Victim.MAIN_FEED : Victim.TWO_PROXIES;
    List<Blow> blows = new ArrayList<>();
    draw(intake, blows, victim, kind -> true);
    long hold = intake.nextLong(SHORTEST_HOLD_MILLIS, LONGEST_INTAKE_HOLD_MILLIS);
    return new Round(EpochStep.TAKE, hold, blows, intake.nextLong());
  }

  private void drawWithinBudget(List<Blow> blows) {
    Victim proxy = random.nextInt(3) == 0 ? Victim.FOLLOWER : Victim.LEADER;
    int shape = random.nextInt(12);
    if (shape == 0 && uses(FaultKind.REPLACE)) {
      blows.add(new Blow(FaultKind.REPLACE, random.nextBoolean() ? proxy : Victim.STORAGE));
      return;
    }
    if (shape > 1) {
      draw(blows, proxy, kind -> true);
    }
    if (shape < 9) {
      draw(blows, Victim.STORAGE, kind -> true);
    }
    if (random.nextInt(3) == 0) {
      draw(blows, Victim.FEED, kind -> true);
    }
  }

  private void drawBeyondBudget(List<Blow> blows) {
    switch (random.nextInt(5)) {
      case 0 -> draw(blows, Victim.EVERYONE, kind -> true);
      case 1 -> {
        draw(blows, Victim.GATEWAY, kind -> true);
        draw(blows, Victim.STORAGE, kind -> true);
      }
      case 2 -> drawPair(blows, Victim.LEADER, Victim.FOLLOWER);
      case 3 -> draw(blows, Victim.PROXIES, kind -> true);
      default -> {
        drawPair(blows, Victim.STORAGE, Victim.OTHER_STORAGE);
        draw(blows, Victim.LEADER, kind -> true);
      }
    }
  }

  /** Two of a role, of which the second keeps its data and its clock. */
  private void drawPair(List<Blow> blows, Victim first, Victim second) {
    draw(blows, first, kind -> true);
    draw(blows, second, kind -> !kind.losesData() && kind != FaultKind.CLOCK);
  }

  private void draw(List<Blow> blows, Victim victim, Predicate<FaultKind> allowed) {
    draw(random, blows, victim, allowed);
  }

  private void draw(
      SplittableRandom source, List<Blow> blows, Victim victim, Predicate<FaultKind> allowed) {
    List<FaultKind> choice =
        victim.kinds().stream().filter(kinds::contains).filter(allowed).toList();
    if (!choice.isEmpty()) {
      blows.add(new Blow(choice.get(source.nextInt(choice.size())), victim));
    }
  }
}
