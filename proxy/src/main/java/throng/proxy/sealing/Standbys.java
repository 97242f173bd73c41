package throng.proxy.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Multimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import throng.net.CallException;
import throng.proxy.decisions.Decision;
import throng.proxy.peers.PeerClient;
import throng.proxy.peers.Stragglers;
import throng.proxy.sealing.TallyPlan.Candidate;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Mirror;

/**
 * Sees to it, before an epoch is decided, that each of its phone tables can be made without its
 * tallier. That takes the last table, and the very parcels that were tallied.
 *
 * <p>The shard's other holder has the last table, so it is asked to fetch the parcels. If it is
 * late, a third proxy is asked too, and the first to have them is the standby. The third can get
 * the last table later, since the other holder keeps it. If neither gets them, the attempt fails.
 *
 * <p>When a large cluster has just lost a site, that would move most of an epoch's rows. So it then
 * does at once what it would do three seconds later: the new tables are copied after the decision.
 */
final class Standbys {
  /** A row and an entry of a table each, at 100 MB a second. */
  private static final long PHONES_MOVED_A_MILLI = 1500;

  /** Parcels that take the proxies longer to pass on would make the epoch late. */
  private static final long MOST_MOVING_MILLIS = 500;

  private final String self;
  private final PeerClient peers;
  private final Stragglers stragglers;
  private final RollCall roll;
  private final TallyPlan plan;
  private final long epoch;

  /** The shards' holders are named here as they become known. */
  private final List<Decision.Shard> shards;

  private final Map<String, CompletableFuture<?>> byTallier = new LinkedHashMap<>();

  /** Holders that seem lost, but stand by after all if they are back in time. */
  private final Multimap<String, CompletableFuture<?>> hopedFor = LinkedListMultimap.create();

  /** A tallier, and those to ask in turn. Only the first is known to have the last tables. */
  private record Route(String tallier, List<String> standbys) {}

  /** Starts at once, for shards that name only their talliers. */
  Standbys(
      String self,
      PeerClient peers,
      Stragglers stragglers,
      RollCall roll,
      TallyPlan plan,
      long epoch,
      List<Decision.Shard> tallied) {
    this.self = self;
    this.peers = peers;
    this.stragglers = stragglers;
    this.roll = roll;
    this.plan = plan;
    this.epoch = epoch;
    shards = new ArrayList<>(tallied);
    Map<Route, SortedMap<Integer, Long>> wanted = new LinkedHashMap<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      Route route = route(shard);
      byTallier.putIfAbsent(route.tallier, completedFuture(null));
      if (!route.standbys.isEmpty()) {
        wanted
            .computeIfAbsent(route, unused -> new TreeMap<>())
            .put(shard, shards.get(shard).parcels());
      }
    }
    long moving =
        wanted.entrySet().stream()
            .filter(each -> seemsLost(each.getKey()))
            .mapToLong(each -> takeOverMillis(each.getValue().keySet()))
            .sum();
    boolean tooMuch = moving > MOST_MOVING_MILLIS * peers.all().size();
    wanted.forEach(
        (route, digests) -> {
          if (tooMuch && seemsLost(route)) {
            String holder = route.standbys.get(0);
            hopedFor.put(holder, race(new Route(route.tallier, List.of(holder)), digests));
          } else {
            byTallier.merge(route.tallier, race(route, digests), CompletableFuture::allOf);
          }
        });
  }

  /** Whether the holder of the last tables is silent, and not to this proxy alone. */
  private boolean seemsLost(Route route) {
    return !peers.up(route.standbys.get(0))
        && !roll.inventories().containsKey(route.standbys.get(0))
        && !peers.othersReachMore();
  }

  /** For each tallier, when its shards have their standbys. */
  Map<String, CompletableFuture<?>> byTallier() {
    return byTallier;
  }

  /** The shards with both of their holders. */
  CompletableFuture<List<Decision.Shard>> named() {
    List<CompletableFuture<?>> awaited = new ArrayList<>(byTallier.values());
    hopedFor.forEach(
        (holder, race) -> {
          if (peers.up(holder)) {
            awaited.add(race.handle((done, failure) -> done));
          }
        });
    return CompletableFuture.allOf(awaited.toArray(CompletableFuture[]::new))
        .thenApply(done -> List.copyOf(shards));
  }

  /** Names the standby that a shard has if no race is won, and gives those that have to race. */
  private Route route(int shard) {
    Decision.Shard made = shards.get(shard);
    String tallier = made.holders().get(0);
    List<Candidate> others = plan.standbys(shard, tallier);
    if (others.isEmpty()) {
      return new Route(tallier, List.of());
    }
    Candidate best = others.get(0);
    name(shard, best.proxy());
    if (best.hasTable() || made.base() == Decision.NONE) {
      long asked = best.digest() == made.parcels() ? 0 : 2;
      return new Route(tallier, others.stream().limit(asked).map(Candidate::proxy).toList());
    }
    // With no second copy of the last table, the parcels are of no use. The new table is copied.
    return plan.absentHolders(shard).stream()
        .filter(holder -> roll.answerOf(holder).isPresent() || peers.othersReachMore())
        .findFirst()
        .map(holder -> new Route(tallier, List.of(holder, best.proxy())))
        .orElseGet(() -> new Route(tallier, List.of()));
  }

  /** Ends when one has the parcels. */
  private CompletableFuture<?> race(Route route, SortedMap<Integer, Long> digests) {
    Mirror mirror = new Mirror(epoch, self, route.tallier, digests);
    String first = route.standbys.get(0);
    String last = Iterables.getLast(route.standbys);
    CompletableFuture<Void> hedge =
        peers.up(first) ? new CompletableFuture<>() : completedFuture(null);
    CompletableFuture<String> firstHasThem =
        stragglers
            .ifLate(
                first,
                askHolder(first, mirror),
                takeOverMillis(digests.keySet()),
                () -> hedge.complete(null))
            .thenApply(done -> first);
    CompletableFuture<String> lastHasThem =
        hedge.thenCompose(
            due ->
                first.equals(last)
                    ? firstHasThem
                    : peers.work(last, ProxyProtocol.MIRROR, mirror).thenApply(done -> last));
    CompletableFuture<String> preferred =
        firstHasThem.exceptionallyCompose(
            failure -> {
              hedge.complete(null);
              return lastHasThem;
            });
    return preferred
        .applyToEither(lastHasThem.exceptionallyCompose(failure -> preferred), winner -> winner)
        .thenAccept(winner -> digests.keySet().forEach(shard -> name(shard, winner)));
  }

  /** A third proxy has to fetch all of the parcels, and then the tables. */
  private long takeOverMillis(Set<Integer> some) {
    return some.stream().mapToLong(shard -> shards.get(shard).phones()).sum()
        / PHONES_MOVED_A_MILLI;
  }

  /** One that is late with its inventory has yet to freeze the epoch, and to show its tables. */
  private CompletableFuture<?> askHolder(String holder, Mirror mirror) {
    return roll.answerOf(holder)
        .orElseGet(() -> failedFuture(unfit(holder)))
        .thenCompose(
            held ->
                mirror.digests().keySet().stream().allMatch(shard -> hasBase(held.tables(), shard))
                    ? peers.work(holder, ProxyProtocol.MIRROR, mirror)
                    : failedFuture(unfit(holder)));
  }

  private boolean hasBase(long[] tables, int shard) {
    long base = shards.get(shard).base();
    return base == Decision.NONE || tables[shard] == base;
  }

  private void name(int shard, String standby) {
    Decision.Shard made = shards.get(shard);
    List<String> holders = List.of(made.holders().get(0), standby);
    shards.set(
        shard,
        new Decision.Shard(made.parcels(), made.base(), made.table(), made.phones(), holders));
  }

  private static CallException unfit(String holder) {
    return new CallException(CallException.Code.UNAVAILABLE, holder + " can't make those tables");
  }
}
