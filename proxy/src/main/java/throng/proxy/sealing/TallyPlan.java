package throng.proxy.sealing;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.client.wire.Shards;
import throng.model.Node;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerState;
import throng.proxy.sealing.Attempts.BadLink;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.Inventory;

/**
 * Who should tally each shard of an epoch, and who should stand by to make the same phone table.
 * Those are the two that have the shard's last table, or else the most of its parcels.
 */
final class TallyPlan {
  /** Some shards for one proxy to work on. */
  record Task(String proxy, List<Duty> duties) {}

  private record Candidate(
      String proxy, boolean hasTable, boolean fit, boolean began, long digest, int rows) {}

  private final Shards shards;
  private final LedgerState state;
  private final long epoch;
  private final Set<String> answered;
  private ImmutableSetMultimap<Integer, String> relayed = ImmutableSetMultimap.of();
  private Set<String> passedOver = Set.of();
  private final Map<Integer, Task> earlierTasks = new HashMap<>();

  /** For each shard, the proxies that answered, best first. */
  private final List<List<Candidate>> candidates = new ArrayList<>();

  /**
   * Ranks the proxies for each shard.
   *
   * @param lastChoices tally only what no other proxy can tally as well
   * @param earlier the last attempt's tasks, which are kept where they can be, since their results
   *     are ready or on their way
   */
  TallyPlan(
      EpochDraft draft,
      Shards shards,
      Map<String, Inventory> inventories,
      Set<String> lastChoices,
      List<Task> earlier) {
    earlier.forEach(task -> task.duties().forEach(duty -> earlierTasks.put(duty.shard(), task)));
    this.shards = shards;
    state = draft.before();
    epoch = draft.epoch();
    answered = Set.copyOf(inventories.keySet());
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      long table = state.shard(shard).table();
      List<Candidate> ranked = new ArrayList<>();
      for (Node proxy : shards.preference(shard)) {
        Inventory held = inventories.get(proxy.name());
        if (held != null) {
          boolean holds = held.epoch() == draft.epoch();
          ranked.add(
              new Candidate(
                  proxy.name(),
                  table != Decision.NONE && held.tables()[shard] == table,
                  held.catalog() >= draft.catalog().version()
                      && !lastChoices.contains(proxy.name()),
                  earlierTask(shard, proxy.name()).isPresent(),
                  holds ? held.digests()[shard] : Decision.NONE,
                  holds ? held.rows()[shard] : 0));
        }
      }
      ranked.sort(
          Comparator.comparing(Candidate::hasTable)
              .thenComparing(Candidate::fit)
              .thenComparing(Candidate::began)
              .thenComparingInt(Candidate::rows)
              .reversed());
      chooseStandby(ranked);
      candidates.add(ranked);
    }
  }

  /** Moves the best candidate of another site than the tallier's into second place. */
  private void chooseStandby(List<Candidate> ranked) {
    for (int i = 1; i < ranked.size(); i++) {
      if (shards.sites().apart(ranked.get(0).proxy, ranked.get(i).proxy)) {
        ranked.add(1, ranked.remove(i));
        return;
      }
    }
  }

  boolean hasReports() {
    return candidates.stream().flatMap(List::stream).anyMatch(each -> each.rows > 0);
  }

  boolean hasAllTables() {
    return IntStream.range(0, Shards.COUNT).allMatch(shard -> base(shard) != Decision.NONE);
  }

  /** Whether one of these proxies may have a phone table that none of those that answered has. */
  boolean needsTableOf(Set<String> unheard) {
    return IntStream.range(0, Shards.COUNT)
        .anyMatch(
            shard ->
                base(shard) == Decision.NONE
                    && !Collections.disjoint(state.shard(shard).holders(), unheard));
  }

  /** The table that a shard's scan starts from. */
  long base(int shard) {
    return candidates.get(shard).stream().anyMatch(Candidate::hasTable)
        ? state.shard(shard).table()
        : Decision.NONE;
  }

  /** A shard's tallier, then its standby. */
  List<String> holders(int shard) {
    return candidates.get(shard).stream().limit(2).map(Candidate::proxy).toList();
  }

  /** Has the holders fetch from a relay what it has, if it is of this epoch and has answered. */
  TallyPlan through(Relay relay) {
    if (relay.epoch() == epoch && answered.contains(relay.proxy())) {
      relayed = relay.sources();
    }
    return this;
  }

  /** What a proxy must fetch to relay each shard whose holders need one of these links. */
  Task relay(String proxy, Set<BadLink> links) {
    return new Task(
        proxy,
        Stream.concat(tallies().stream(), unions().stream())
            .flatMap(task -> task.duties.stream().filter(duty -> needsOneOf(links, task, duty)))
            .map(Duty::shard)
            .distinct()
            .map(shard -> new Duty(shard, Decision.NONE, othersWithRows(shard, proxy)))
            .toList());
  }

  private static boolean needsOneOf(Set<BadLink> links, Task task, Duty duty) {
    return duty.sources().stream().anyMatch(from -> links.contains(new BadLink(task.proxy, from)));
  }

  private List<String> othersWithRows(int shard, String proxy) {
    return candidates.get(shard).stream()
        .filter(each -> each.rows > 0 && !each.proxy.equals(proxy))
        .map(Candidate::proxy)
        .toList();
  }

  List<Task> tallies() {
    return tasks(0, duty -> true);
  }

  /** The shards whose standby lacks parcels, and can make the table once it has them. */
  List<Task> unions() {
    return tasks(
        1,
        duty ->
            !duty.sources().isEmpty()
                && (duty.base() == Decision.NONE
                    || candidates.get(duty.shard()).get(1).hasTable
                    || !Collections.disjoint(state.shard(duty.shard()).holders(), passedOver)));
  }

  /** Names the proxies that may be sound, so that a new standby could get their tables later. */
  TallyPlan besides(Set<String> maybeSound) {
    passedOver = Sets.difference(maybeSound, answered).immutableCopy();
    return this;
  }

  private Optional<Task> earlierTask(int shard, String proxy) {
    return Optional.ofNullable(earlierTasks.get(shard)).filter(task -> task.proxy.equals(proxy));
  }

  private List<Task> tasks(int rank, Predicate<Duty> wanted) {
    ListMultimap<Task, Duty> again = MultimapBuilder.linkedHashKeys().arrayListValues().build();
    ListMultimap<String, Duty> fresh = MultimapBuilder.treeKeys().arrayListValues().build();
    int largest = 1;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      List<Candidate> ranked = candidates.get(shard);
      if (rank < ranked.size()) {
        Candidate chosen = ranked.get(rank);
        largest = Math.max(largest, Math.max(chosen.rows, state.shard(shard).phones()));
        Set<String> atRelay = relayed.get(shard);
        List<String> sources =
            ranked.stream()
                .filter(each -> !atRelay.contains(each.proxy))
                .filter(each -> each.rows > 0 && each.digest != chosen.digest)
                .map(Candidate::proxy)
                .toList();
        Duty duty = new Duty(shard, base(shard), sources);
        if (wanted.test(duty)) {
          earlierTask(shard, chosen.proxy)
              .ifPresentOrElse(task -> again.put(task, duty), () -> fresh.put(chosen.proxy, duty));
        }
      }
    }
    List<Task> tasks = new ArrayList<>();
    again.keySet().forEach(task -> tasks.add(new Task(task.proxy, List.copyOf(again.get(task)))));
    for (String proxy : fresh.keySet()) {
      Lists.partition(fresh.get(proxy), 1 + ProxyProtocol.TASK_PHONES / largest)
          .forEach(some -> tasks.add(new Task(proxy, List.copyOf(some))));
    }
    return tasks;
  }
}
