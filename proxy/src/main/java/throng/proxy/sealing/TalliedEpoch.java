package throng.proxy.sealing;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Headcount;
import throng.proxy.decisions.Decision;
import throng.proxy.phones.PhoneTable;
import throng.proxy.sealing.TallyPlan.Task;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.ShardTally;
import throng.proxy.wire.ProxyProtocol.SourceCount;
import throng.proxy.wire.ProxyProtocol.Tallied;

/**
 * The holders' replies to one attempt, put together.
 *
 * @param tallies for each proxy, the names of the tallies that it keeps
 * @param sampledShare the share of the shards whose silent phones {@code sources} counts
 */
record TalliedEpoch(
    List<Decision.Shard> shards,
    Map<String, List<Long>> tallies,
    List<SourceCount> sources,
    double sampledShare) {
  static TalliedEpoch of(
      EpochDraft draft, TallyPlan plan, List<Task> tasks, List<Tallied> replies) {
    Decision.Shard[] shards = new Decision.Shard[Shards.COUNT];
    Map<String, List<Long>> tallies = new TreeMap<>();
    List<SourceCount> sources = new ArrayList<>();
    long phones =
        replies.stream()
            .flatMap(each -> each.shards().stream())
            .mapToLong(ShardTally::phones)
            .sum();
    Decision last = lastRelease(draft);
    boolean noTables =
        IntStream.range(0, Shards.COUNT).allMatch(shard -> plan.base(shard) == Decision.NONE);
    for (int i = 0; i < tasks.size(); i++) {
      Task task = tasks.get(i);
      Tallied reply = replies.get(i);
      tallies.computeIfAbsent(task.proxy(), unused -> new ArrayList<>()).add(reply.name());
      sources.addAll(reply.sources());
      for (int j = 0; j < task.duties().size(); j++) {
        Duty duty = task.duties().get(j);
        ShardTally made = reply.shards().get(j);
        shards[duty.shard()] =
            new Decision.Shard(
                made.parcels(),
                duty.base(),
                made.table(),
                plan.since(duty.shard()),
                made.phones(),
                last == null
                    ? shortOfHeadcount(draft, duty, phones, noTables)
                    : forgotten(draft, last, duty, made.phones()),
                plan.holders(duty.shard()));
      }
    }
    return new TalliedEpoch(
        List.copyOf(Arrays.asList(shards)), tallies, sources, plan.sampledShare());
  }

  long phones() {
    return shards.stream().mapToLong(Decision.Shard::phones).sum();
  }

  long forgotten() {
    return shards.stream().mapToLong(Decision.Shard::forgotten).sum();
  }

  /** The newest decision that released anything, if the ledger has it and it is within carry. */
  private static @Nullable Decision lastRelease(EpochDraft draft) {
    return Lists.reverse(draft.before().recent()).stream()
        .takeWhile(decision -> draft.carriesFrom(decision.epoch()))
        .filter(decision -> !decision.manifest().gap())
        .findFirst()
        .orElse(null);
  }

  /**
   * A shard's even share of the epoch's shortfall, when no recent decision tells its size. If no
   * table is left, live phones are missed for as long as one would have remembered them.
   */
  private static int shortOfHeadcount(
      EpochDraft draft, Duty duty, long allPhones, boolean noTables) {
    Headcount last = draft.lastHeadcount();
    long shortfall = last.phones() * draft.admitted() / Shedding.ALL - allPhones;
    long remembered = PhoneTable.MISSING_MILLIS / draft.parameters().epochMillis();
    boolean missed =
        draft.carriesFrom(last.epoch())
            || (noTables
                && draft.parameters().clock() == ClockSource.WALL
                && last.epoch() >= draft.epoch() - remembered);
    return shortfall > 0 && missed ? (int) ((shortfall + duty.shard()) / Shards.COUNT) : 0;
  }

  /**
   * How far a shard falls short of the last released epoch, after its table was lost or lacked shed
   * phones. Each reports again in its own time, so what is left at least halves with every epoch.
   */
  private static int forgotten(EpochDraft draft, Decision last, Duty duty, int phones) {
    if (!(last.manifest().totals() instanceof EpochTotals.V2 totals)) {
      return 0;
    }
    Decision.Shard before = last.shards().get(duty.shard());
    int admittedBefore = totals.coverage().admitted();
    long expected =
        (before.phones() + (long) before.forgotten()) * draft.admitted() / admittedBefore;
    boolean anew = duty.base() == Decision.NONE || draft.admitted() > admittedBefore;
    return (int)
        Math.max(0, Math.min(expected - phones, anew ? Integer.MAX_VALUE : before.forgotten() / 2));
  }
}
