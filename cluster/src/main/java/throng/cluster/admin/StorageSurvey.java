package throng.cluster.admin;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Catalog;
import throng.model.Gap;
import throng.model.Node;
import throng.model.Placement;
import throng.model.Role;
import throng.net.CallException;
import throng.net.rpc.RpcMethod;
import throng.protocol.InventoryProtocol;
import throng.protocol.InventoryProtocol.Holding;
import throng.protocol.InventoryProtocol.Released;
import throng.protocol.InventoryProtocol.Shortfall;

/** What the storage servers lack at one moment, and which of it none that answers has. */
final class StorageSurvey {
  private static final long CALL_MILLIS = 20_000;
  private static final Duration TIME_TO_CATCH_UP = Duration.ofSeconds(60);

  private final AdminClient admin;
  private final Catalog catalog;
  private final Map<Node, Shortfall> shortfalls;
  private final SortedSet<String> doubts = new TreeSet<>();

  /** With {@code recheck}, each server first looks at its folder again. */
  StorageSurvey(AdminClient admin, Catalog catalog, boolean recheck) throws IOException {
    this.admin = admin;
    this.catalog = catalog;
    List<Node> answering = new ArrayList<>();
    for (Member server : admin.ask(catalog.nodes(Role.STORAGE))) {
      if (server.answer() == null) {
        doubts.add(server.name() + " does not answer");
      } else {
        answering.add(server.node());
      }
    }
    shortfalls =
        ask(answering, InventoryProtocol.SHORTFALL, new InventoryProtocol.Inquiry(recheck));
    shortfalls.forEach(
        (server, shortfall) -> {
          shortfall.doubts().forEach(doubt -> doubts.add(server.name() + ": " + doubt));
          if (shortfall.catalog() < catalog.version()) {
            doubts.add(server.name() + " has an old catalog");
          }
        });
  }

  /**
   * A survey in which each server looks at its folder again. If all answer, those that have just
   * started are first given time to catch up, since until then they can't vouch for what they lack.
   */
  static StorageSurvey settled(AdminClient admin, Catalog catalog) throws IOException {
    Polling.until(TIME_TO_CATCH_UP, () -> !new StorageSurvey(admin, catalog, false).isSettling());
    return new StorageSurvey(admin, catalog, true);
  }

  private boolean isSettling() {
    return shortfalls.keySet().containsAll(catalog.nodes(Role.STORAGE))
        && shortfalls.values().stream().anyMatch(Shortfall::catchingUp);
  }

  /** Of each server that answered. */
  Map<Node, Shortfall> shortfalls() {
    return shortfalls;
  }

  /** Why a copy may exist that this survey can't see. */
  List<String> doubts() {
    return List.copyOf(doubts);
  }

  /** The spans in which some server lacks blocks. */
  SortedSet<Long> suspects() {
    SortedSet<Long> spans = new TreeSet<>();
    shortfalls.values().forEach(shortfall -> spans.addAll(shortfall.shortSpans()));
    return spans;
  }

  /** The runs of epochs that no server has the manifests of. */
  List<Gap> lostManifests() {
    RangeSet<Long> lost = TreeRangeSet.create();
    List<Gap> holes = new ArrayList<>();
    shortfalls.values().forEach(shortfall -> holes.addAll(shortfall.holes()));
    holes.forEach(hole -> lost.add(hole.epochs()));
    for (Shortfall shortfall : shortfalls.values()) {
      lost.removeAll(
          TreeRangeSet.create(shortfall.holes().stream().map(Gap::epochs).toList()).complement());
    }
    return lost.asRanges().stream().map(epochs -> afterNearestManifest(epochs, holes)).toList();
  }

  /** A span's epochs from the first to the last of which some block is on no server. */
  Optional<Gap> lostBlocks(long span) throws IOException {
    Collection<Holding> holdings =
        ask(shortfalls.keySet(), InventoryProtocol.HOLDING, new InventoryProtocol.Span(span))
            .values();
    BitSet unmatched = new BitSet();
    Map<Integer, BitSet> held = new HashMap<>();
    for (Holding holding : holdings) {
      unmatched.or(BitSet.valueOf(holding.unmatched()));
      holding
          .held()
          .forEach(
              (partition, epochs) ->
                  held.computeIfAbsent(partition, none -> new BitSet()).or(BitSet.valueOf(epochs)));
    }
    long first = new Placement(catalog, admin.parameters().epochs()).firstEpoch(span);
    NavigableMap<Long, Released> lost = new TreeMap<>();
    holdings.forEach(holding -> holding.released().forEach(each -> lost.put(each.epoch(), each)));
    lost.keySet().removeIf(catalog.gapEpochs()::contains);
    lost.values()
        .removeIf(
            epoch -> {
              int offset = (int) (epoch.epoch() - first);
              return unmatched.get(offset)
                  || epoch.partitions().stream()
                      .allMatch(at -> held.containsKey(at) && held.get(at).get(offset));
            });
    return lost.values().stream()
        .findFirst()
        .map(at -> new Gap(at.epoch(), lost.lastKey() + 1, at.previous(), at.previousDigest()));
  }

  private static Gap afterNearestManifest(Range<Long> epochs, List<Gap> holes) {
    Gap nearest =
        holes.stream()
            .filter(hole -> hole.epochs().encloses(epochs))
            .max(Comparator.comparingLong(Gap::previous))
            .orElseThrow();
    return new Gap(
        epochs.lowerEndpoint(),
        epochs.upperEndpoint(),
        nearest.previous(),
        nearest.previousDigest());
  }

  /** A server that fails the call is left out, and becomes a doubt. */
  private <Q, R> Map<Node, R> ask(Collection<Node> servers, RpcMethod<Q, R> method, Q request)
      throws IOException {
    Map<Node, CompletableFuture<R>> calls = new LinkedHashMap<>();
    for (Node server : servers) {
      calls.put(server, admin.endpoint().network().call(server, method, request, CALL_MILLIS));
    }
    Map<Node, R> answers = new LinkedHashMap<>();
    for (Map.Entry<Node, CompletableFuture<R>> call : calls.entrySet()) {
      try {
        answers.put(call.getKey(), AdminClient.await(call.getValue()));
      } catch (CallException e) {
        doubts.add(call.getKey().name() + " can't say what it holds: " + e.getMessage());
      }
    }
    return answers;
  }
}
