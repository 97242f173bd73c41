package throng.proxy.sealing;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import throng.cloak.CellTally;
import throng.cloak.Holdback;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Rules;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.catalog.Geography;
import throng.proxy.catalog.GeographyCache;
import throng.proxy.metrics.EpochPhases;
import throng.proxy.metrics.EpochPhases.Phase;
import throng.proxy.peers.PeerClient;
import throng.proxy.peers.Stragglers;
import throng.proxy.places.PlaceCloak;
import throng.proxy.places.PlaceTally;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.CloakTask;
import throng.proxy.wire.ProxyProtocol.Cloaked;
import throng.proxy.wire.ProxyProtocol.CloakedBlock;
import throng.proxy.wire.ProxyProtocol.RelayedTallies;
import throng.proxy.wire.ProxyProtocol.Tallies;
import throng.proxy.wire.ProxyProtocol.TallyRequest;
import throng.proxy.wire.ProxyProtocol.Terms;

/** Cloaks some partitions of an epoch for its sealer, from the tallies that the holders keep. */
public final class Cloaker {
  private static final int REMEMBERED = 16;

  private final String self;
  private final Stragglers stragglers;
  private final Loop loop;
  private final Parameters parameters;
  private final PeerClient peers;
  private final GeographyCache geographies;
  private final HoldbackSecret secret;
  private final EpochPhases phases;

  /** The last pieces of work, which any further attempt or sealer joins. */
  private final Cache<Work, CompletableFuture<Cloaked>> recent =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(REMEMBERED).build();

  /** The fetches of the tasks that still wait for some. A hedge needs mostly the same ones. */
  private final Map<RelayedTallies, CompletableFuture<Tallies>> gathering = new HashMap<>();

  /** {@code tables} sums the names of the tallies, so it is the same whoever made them. */
  private record Work(Rules rules, long tables, List<Integer> partitions, boolean takeBack) {}

  public Cloaker(
      NodeContext context,
      PeerClient peers,
      GeographyCache geographies,
      HoldbackSecret secret,
      EpochPhases phases) {
    this.phases = phases;
    this.peers = peers;
    this.geographies = geographies;
    this.secret = secret;
    self = context.self().name();
    stragglers = new Stragglers(context, peers);
    context
        .router()
        .on(
            ProxyProtocol.RELAY_TALLIES,
            relayed ->
                peers.work(relayed.source(), ProxyProtocol.FETCH_TALLIES, relayed.request()));
    loop = context.loop();
    parameters = context.settings().parameters();
  }

  public CompletableFuture<Cloaked> cloak(CloakTask task) {
    Terms terms = task.terms();
    long tables = task.tallies().values().stream().flatMap(List::stream).reduce(0L, Long::sum);
    Work work = new Work(terms.rules(), tables, task.partitions(), task.takeBack());
    CompletableFuture<Cloaked> begun = recent.getIfPresent(work);
    if (begun != null) {
      return begun;
    }
    return phases
        .ending(Phase.GATHERED, terms.epoch(), fetch(task))
        .thenCompose(
            fetched ->
                geographies
                    .get(terms.rules(), terms.catalog(), terms.epoch())
                    .thenCompose(
                        known ->
                            phases.ending(
                                Phase.CLOAKED,
                                terms.epoch(),
                                once(work, () -> cloak(task, known, fetched)))));
  }

  /** The sealer can't see a slow link between two others, so a late fetch is hedged from here. */
  private CompletableFuture<List<Tallies>> fetch(CloakTask task) {
    Map<String, CompletableFuture<Tallies>> fetches = new LinkedHashMap<>();
    List<RelayedTallies> begun = new ArrayList<>();
    for (String tallier : task.tallies().keySet()) {
      RelayedTallies wanted = new RelayedTallies(tallier, request(task, tallier));
      CompletableFuture<Tallies> call = gathering.get(wanted);
      if (call == null || call.isCompletedExceptionally()) {
        call = peers.work(tallier, ProxyProtocol.FETCH_TALLIES, wanted.request());
        gathering.put(wanted, call);
        begun.add(wanted);
      }
      fetches.put(tallier, call.copy());
    }
    loop.when(stragglers.among(fetches), late -> goRound(task, late, fetches), failure -> {});
    return Futures.all(List.copyOf(fetches.values()))
        .whenComplete((all, failure) -> begun.forEach(gathering::remove));
  }

  private void goRound(
      CloakTask task, Set<String> late, Map<String, CompletableFuture<Tallies>> fetches) {
    fetches.keySet().stream()
        .filter(proxy -> !proxy.equals(self) && !late.contains(proxy))
        .findFirst()
        .ifPresent(
            relay -> {
              for (String tallier : late) {
                RelayedTallies relayed = new RelayedTallies(tallier, request(task, tallier));
                loop.when(
                    peers.work(relay, ProxyProtocol.RELAY_TALLIES, relayed),
                    Objects.requireNonNull(fetches.get(tallier))::complete,
                    failure -> {});
              }
            });
  }

  private static TallyRequest request(CloakTask task, String tallier) {
    return new TallyRequest(
        task.terms().epoch(), task.tallies().getOrDefault(tallier, List.of()), task.partitions());
  }

  /**
   * Only equal fetches are shared, since another attempt may have the same tallies from a quicker
   * proxy.
   */
  private CompletableFuture<Cloaked> once(Work work, Callable<Cloaked> cloak) {
    return recent.asMap().computeIfAbsent(work, unused -> loop.offload(cloak));
  }

  /** By partition, side by side: at a slot's end, each busy place draws hundreds of knots. */
  private static Map<Integer, byte[]> cloakPlaces(
      CloakTask task,
      Geography geography,
      Holdback holdback,
      ListMultimap<Integer, byte[]> tallies) {
    return task.partitions().stream().filter(Partitions::holdsPlaces).toList().parallelStream()
        .collect(
            Collectors.toMap(
                partition -> partition,
                partition ->
                    PlaceCloak.apply(
                            geography.rules().k(),
                            holdback,
                            task.terms().epoch(),
                            partition,
                            geography.places(),
                            tallies.get(partition).stream().map(PlaceTally::decode).toList())
                        .encode()));
  }

  private Cloaked cloak(CloakTask task, Geography geography, List<Tallies> fetched) {
    ListMultimap<Integer, byte[]> tallies = MultimapBuilder.hashKeys().arrayListValues().build();
    fetched.forEach(
        some -> some.tallies().forEach(each -> tallies.put(each.partition(), each.bytes())));
    Holdback holdback = secret.holdback(geography.rules());
    Map<Integer, byte[]> ofPlaces = cloakPlaces(task, geography, holdback, tallies);
    CellCloak cells =
        new CellCloak(
            parameters, geography.rules(), geography.grid(), holdback, task.terms().epoch());
    List<CloakedBlock> blocks = new ArrayList<>();
    for (int partition : task.partitions()) {
      if (Partitions.holdsPlaces(partition)) {
        byte[] block = Objects.requireNonNull(ofPlaces.get(partition));
        blocks.add(new CloakedBlock(partition, block, 0, 0, 0, new int[0]));
      } else {
        List<CellTally> own = tallies.get(partition).stream().map(CellTally::new).toList();
        blocks.add(cells.cloak(partition, own, task.takeBack()));
      }
    }
    return cells.reply(blocks);
  }
}
