package throng.proxy.sealing;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.client.wire.Shards;
import throng.model.VaguePhones;
import throng.proxy.decisions.Decision;
import throng.proxy.sealing.TallyPlan.Task;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.ShardTally;
import throng.proxy.wire.ProxyProtocol.Tallied;
import throng.proxy.wire.ScanCounts;

/**
 * The holders' replies to one attempt, put together.
 *
 * @param tallies for each proxy, the names of the tallies that it keeps
 */
record TalliedEpoch(
    List<Decision.Shard> shards,
    Map<String, List<Long>> tallies,
    List<ScanCounts> counts,
    VaguePhones vague) {
  /** Each shard names only its tallier as a holder. */
  static TalliedEpoch of(List<Task> tasks, List<Tallied> replies) {
    Decision.Shard[] shards = new Decision.Shard[Shards.COUNT];
    Map<String, List<Long>> tallies = new TreeMap<>();
    List<ScanCounts> counts = new ArrayList<>();
    VaguePhones vague = VaguePhones.NONE;
    for (int i = 0; i < tasks.size(); i++) {
      Task task = tasks.get(i);
      Tallied reply = replies.get(i);
      tallies.computeIfAbsent(task.proxy(), unused -> new ArrayList<>()).add(reply.name());
      counts.add(requireNonNullElse(reply.counts(), ScanCounts.NONE));
      for (int j = 0; j < task.duties().size(); j++) {
        Duty duty = task.duties().get(j);
        ShardTally made = reply.shards().get(j);
        vague = vague.plus(made.phones());
        shards[duty.shard()] =
            new Decision.Shard(
                made.parcels(),
                duty.base(),
                made.table(),
                made.phones().phones(),
                List.of(task.proxy()));
      }
    }
    return new TalliedEpoch(List.copyOf(Arrays.asList(shards)), tallies, counts, vague);
  }

  long phones() {
    return shards.stream().mapToLong(Decision.Shard::phones).sum();
  }

  /** Whether the epoch has parcels of its own, and not just the reports that it carries. */
  boolean hasReports() {
    return shards.stream().anyMatch(shard -> shard.parcels() != Decision.NONE);
  }

  /** Whether some shard was scanned without a table. */
  boolean lostTables() {
    return shards.stream().anyMatch(shard -> shard.base() == Decision.NONE);
  }
}
