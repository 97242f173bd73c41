package throng.ledger.ratis;

import com.google.common.collect.Sets;
import throng.ledger.log.MemberConfiguration;

import com.google.common.collect.ImmutableSortedSet;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The other voters whose ledger port a voter can't reach. Followers use their links to each other
 * only in an election, so nothing else would show a bad one until the leader is lost.
 */
final class VoterReach {
  private static final Duration EVERY = Duration.ofMillis(500);
  private static final Duration LASTING = Duration.ofSeconds(5);

  private final String name;
  private final MemberClient peers;
  private final Map<String, Long> failingSince = new ConcurrentHashMap<>();
  private final Set<String> asking = ConcurrentHashMap.newKeySet();
  private long askedNanos = System.nanoTime();

  VoterReach(String name, MemberClient peers) {
    this.name = name;
    this.peers = peers;
  }

  /** To be called several times a second, on one thread. It does not block. */
  void tend(Set<String> voters) {
    Set<String> wanted = voters.contains(name) ? voters : Set.of();
    failingSince.keySet().retainAll(wanted);
    if (System.nanoTime() - askedNanos >= EVERY.toNanos()) {
      askedNanos = System.nanoTime();
      wanted.stream().filter(other -> !other.equals(name) && asking.add(other)).forEach(this::ask);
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

  private void ask(String other) {
    peers
        .ping(other)
        .thenAccept(
            answered -> {
              if (answered) {
                failingSince.remove(other);
              } else {
                failingSince.putIfAbsent(other, System.nanoTime());
              }
              asking.remove(other);
            });
  }
}
