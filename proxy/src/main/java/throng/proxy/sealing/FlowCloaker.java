package throng.proxy.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import throng.client.wire.Shards;
import throng.cloak.flows.BlindSpell;
import throng.cloak.flows.FlowCloak;
import throng.cloak.flows.FlowTally;
import throng.model.Parameters;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.FlowProtocol;
import throng.proxy.wire.FlowProtocol.CloakTask;
import throng.proxy.wire.FlowProtocol.Cloaked;
import throng.proxy.wire.FlowProtocol.Closing;
import throng.proxy.wire.FlowProtocol.Legs;
import throng.proxy.wire.FlowProtocol.LegsRequest;

/**
 * Cloaks one part of a period's flows for the {@link FlowCloser}. It takes each shard's legs from
 * exactly one holder, and fails rather than leave out a shard that may count.
 */
public final class FlowCloaker {
  /** Of a block. They take about half a megabyte, and a day of 300 million phones has as many. */
  private static final int MOST_ROWS = 1 << 17;

  private final Loop loop;
  private final Parameters parameters;
  private final PeerClient peers;
  private final HoldbackSecret secret;
  private CompletableFuture<?> idle = completedFuture(null);

  public FlowCloaker(NodeContext context, PeerClient peers, HoldbackSecret secret) {
    this.peers = peers;
    this.secret = secret;
    loop = context.loop();
    parameters = context.settings().parameters();
  }

  public CompletableFuture<Cloaked> cloak(CloakTask task) {
    return gather(task, new TreeSet<>(task.holders().keySet()), 0, new ArrayList<>())
        .thenCompose(legs -> inTurn(task, legs));
  }

  /** A part's tally has a sixteenth of the whole cluster's legs, so it makes one at a time. */
  private CompletableFuture<Cloaked> inTurn(CloakTask task, List<Legs> legs) {
    CompletableFuture<Cloaked> cloaked =
        idle.thenCompose(turn -> loop.offload(() -> cloak(task, legs)));
    idle = cloaked.handle((done, failure) -> true);
    return cloaked;
  }

  /** Asks each shard's holder of one rank, and then the next for what is lacking. */
  private CompletableFuture<List<Legs>> gather(
      CloakTask task, Collection<Integer> shards, int rank, List<Legs> sofar) {
    if (shards.isEmpty()) {
      return completedFuture(sofar);
    }
    Map<String, List<Integer>> byHolder = new TreeMap<>();
    for (int shard : shards) {
      List<String> holders = Objects.requireNonNull(task.holders().get(shard));
      if (rank >= holders.size()) {
        return CompletableFuture.failedFuture(
            new CallException(
                CallException.Code.UNAVAILABLE, "no holder gave the legs of shard " + shard));
      }
      byHolder.computeIfAbsent(holders.get(rank), unused -> new ArrayList<>()).add(shard);
    }
    List<CompletableFuture<Legs>> calls = new ArrayList<>();
    byHolder.forEach(
        (holder, some) ->
            calls.add(
                fetch(holder, new LegsRequest(task.closing(), some, task.part(), 0))
                    .exceptionally(failure -> Legs.of(new byte[0], some, 0, 0, List.of()))));
    return Futures.all(calls)
        .thenCompose(
            replies -> {
              sofar.addAll(replies);
              List<Integer> lacking =
                  replies.stream().flatMap(each -> each.lacking().stream()).sorted().toList();
              return gather(task, lacking, rank + 1, sofar);
            });
  }

  private CompletableFuture<Legs> fetch(String holder, LegsRequest first) {
    return peers
        .work(holder, FlowProtocol.LEGS, first)
        .thenCompose(page -> rest(holder, first, page));
  }

  private CompletableFuture<Legs> rest(String holder, LegsRequest first, Legs sofar) {
    return sofar.tally().length == sofar.bytes()
        ? completedFuture(sofar)
        : peers
            .work(holder, FlowProtocol.LEGS, first.from(sofar.tally().length))
            .thenCompose(page -> rest(holder, first, sofar.plus(page)));
  }

  private Cloaked cloak(CloakTask task, List<Legs> legs) {
    Closing closing = task.closing();
    FlowTally tally = new FlowTally();
    legs.forEach(some -> tally.add(some.tally()));
    FlowRules rules = new FlowRules(closing.k(), parameters.holdback());
    List<BlindSpell> blind =
        legs.stream().flatMap(some -> some.blind().stream()).distinct().toList();
    List<FlowRow> rows =
        FlowCloak.apply(rules, secret.holdback(parameters.initialRules()), closing.period(), tally)
            .stream()
            .map(row -> BlindSpell.withhold(blind, closing.period(), row))
            .toList();
    int partial = Shards.COUNT - legs.stream().mapToInt(Legs::whole).sum();
    return new Cloaked(
        new FlowBlock(0, closing.period(), task.part(), rules, partial, rows)
            .withAtMost(MOST_ROWS)
            .encode(),
        legs.stream().mapToInt(Legs::counted).sum());
  }
}
