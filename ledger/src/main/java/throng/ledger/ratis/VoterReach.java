package throng.ledger.ratis;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import throng.ledger.log.MemberConfiguration;

/**
 * The other voters whose ledger port a follower can't reach. Followers use their links to each
 * other only in an election, so nothing else would show a bad one until the leader is lost. It asks
 * as a candidate would, so an election finds its connections open.
 */
final class VoterReach {
  private static final Duration ROUND = Duration.ofSeconds(2);

  /** While some voter does not answer. */
  private static final Duration QUICK_ROUND = Duration.ofSeconds(1);

  private static final Duration LASTING = Duration.ofSeconds(4);

  private static final Executor CALLERS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("ledger-reach").setDaemon(true).build());

  private final String name;
  private final Map<String, Long> failingSince = new ConcurrentHashMap<>();
  private final Set<String> asking = ConcurrentHashMap.newKeySet();
  private long askedNanos = System.nanoTime() - QUICK_ROUND.toNanos();

  VoterReach(String name) {
    this.name = name;
  }

  /** To be called several times a second, on one thread. It does not block. */
  void tend(RaftMember member) {
    Set<String> voters = member.configuration().voters().keySet();
    // A voter that the leader can't reach says so itself.
    Set<String> wanted = voters.contains(name) && !member.leading() ? voters : Set.of();
    failingSince.keySet().retainAll(wanted);
    Duration round = failingSince.isEmpty() ? ROUND : QUICK_ROUND;
    if (System.nanoTime() - askedNanos >= round.toNanos()) {
      askedNanos = System.nanoTime();
      wanted.stream()
          .filter(other -> !other.equals(name) && asking.add(other))
          .forEach(other -> CALLERS.execute(() -> ask(member, other)));
    }
  }

  /** Whether this member votes, and most voters answered its last call. */
  boolean reachesMost(MemberConfiguration members) {
    return members.votes(name)
        && members.hasMajorityIn(Sets.difference(members.voters().keySet(), failingSince.keySet()));
  }

  Set<String> unreachable() {
    long since = System.nanoTime() - LASTING.toNanos();
    return failingSince.entrySet().stream()
        .filter(failing -> failing.getValue() - since < 0)
        .map(Map.Entry::getKey)
        .collect(ImmutableSortedSet.toImmutableSortedSet(String::compareTo));
  }

  private void ask(RaftMember member, String other) {
    long asked = System.nanoTime();
    try {
      if (member.reaches(other)) {
        failingSince.remove(other);
      } else {
        failingSince.putIfAbsent(other, asked);
      }
    } finally {
      asking.remove(other);
    }
  }
}
