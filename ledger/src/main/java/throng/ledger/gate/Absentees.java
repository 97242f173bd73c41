package throng.ledger.gate;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import throng.ledger.log.LogPosition;

/**
 * Keeps a recovery from going on without a member that may have the newest log, unless the operator
 * has given it up by name. One that has shown no sign of life at all is given up after a minute:
 * the operator asks for a recovery once every proxy that has its disk has been started.
 */
public final class Absentees {
  private static final Duration TIME_TO_START = Duration.ofMinutes(1);

  private final Predicate<String> revoked;
  private final Stopwatch recovering;
  private final Map<String, LogPosition> shown = new HashMap<>();
  private final Set<String> callers = new HashSet<>();
  private final Set<String> inCatalog = new HashSet<>();

  public Absentees(Predicate<String> revoked, Ticker ticker) {
    this.revoked = revoked;
    this.recovering = Stopwatch.createUnstarted(ticker);
  }

  /** Adds a catalog's proxies, which may be in no log or settings that are left. */
  public synchronized void expect(Set<String> names) {
    inCatalog.addAll(names);
  }

  public synchronized void calledBy(Set<String> names) {
    callers.addAll(names);
  }

  /** For when this member follows a leader again. */
  public synchronized void clear() {
    shown.clear();
    callers.clear();
    recovering.reset();
  }

  /** Notes a round's answers, and says whom this member must still wait for. */
  public synchronized Optional<String> after(QuorumProbe probe) {
    probe.present().forEach(member -> shown.put(member.name(), member.last()));
    if (!probe.recovering()) {
      recovering.reset();
      // Empty disks would start a new cluster.
      return probe.newestLog().equals(LogPosition.NONE)
          ? waiting("", withNewerLogs(probe), probe)
          : Optional.empty();
    }
    if (!recovering.isRunning()) {
      recovering.start();
    }
    Set<String> alive = withNewerLogs(probe);
    alive.addAll(unheard(callers));
    Set<String> listed = new HashSet<>();
    if (recovering.elapsed().compareTo(TIME_TO_START) < 0) {
      listed.addAll(inCatalog);
      listed.addAll(probe.configuration().everyone().keySet());
    }
    return waiting("", alive, probe).or(() -> waiting(" up to a minute", unheard(listed), probe));
  }

  private Set<String> withNewerLogs(QuorumProbe probe) {
    return new HashSet<>(Maps.filterValues(shown, probe.newestLog()::before).keySet());
  }

  private Set<String> unheard(Set<String> names) {
    return Sets.difference(names, shown.keySet());
  }

  private Optional<String> waiting(String howLong, Set<String> names, QuorumProbe probe) {
    Set<String> absent = new TreeSet<>(names);
    absent.removeIf(revoked);
    for (MemberStatus member : probe.present()) {
      absent.remove(member.name());
      absent.removeAll(member.givenUp());
    }
    return absent.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("waits%s for %s, which may have the newest log; if that is lost for good, run"
                    + " 'throng node recover NAME --without %s'")
                .formatted(howLong, String.join(", ", absent), String.join(",", absent)));
  }
}
