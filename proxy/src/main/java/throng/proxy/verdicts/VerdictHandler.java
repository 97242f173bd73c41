package throng.proxy.verdicts;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.FeedProtocol.Ruling;
import throng.client.wire.FeedProtocol.Rulings;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.FeedProtocol.Watch;
import throng.client.wire.Shards;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Parameters;
import throng.model.SourceNames;
import throng.model.SourceStatus;
import throng.net.CallException;
import throng.net.node.NodeContext;
import throng.net.rpc.Router;
import throng.proxy.catalog.ExclusionHandler;
import throng.proxy.catalog.GeographyCache;
import throng.proxy.catalog.GrowingCarry;
import throng.proxy.catalog.SourceDirectory;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.holding.RulingStore;
import throng.proxy.intake.ClusterOptOuts;
import throng.proxy.peers.PeerClient;
import throng.proxy.peers.Stragglers;
import throng.proxy.shedding.LoadShedder;
import throng.proxy.wire.ProxyProtocol;

/**
 * Tells feeds when an epoch is published, and then what became of their reports. A ruling comes
 * only from the ledger's decision together with the very parcels that it names, on this proxy or
 * another, so a fault can delay a verdict but not make it false.
 */
public final class VerdictHandler {
  /**
   * A feed may have heard of a publication from a proxy that learned of it just before this one.
   */
  private static final long CATCH_UP_MILLIS = 200;

  /**
   * A feed asks again at once, and each question that nobody can answer goes to every proxy. So an
   * empty answer is held back by this much for each of them.
   */
  private static final long EMPTY_ANSWER_MILLIS = 50;

  private final NodeContext context;
  private final ClusterClock clock;
  private final PeerClient peers;
  private final Stragglers stragglers;
  private final LedgerClient ledgerClient;
  private final RulingStore rulings;
  private final LoadShedder shedder;
  private final SourceDirectory sources;
  private final ExclusionHandler exclusions;
  private final ClusterOptOuts optOuts;

  public VerdictHandler(
      NodeContext context,
      ClusterClock clock,
      PeerClient peers,
      LedgerClient ledgerClient,
      RulingStore rulings,
      LoadShedder shedder,
      SourceDirectory sources,
      GeographyCache geographies,
      ClusterOptOuts optOuts) {
    this.optOuts = optOuts;
    exclusions = new ExclusionHandler(context.settings().parameters(), geographies);
    this.sources = sources;
    this.context = context;
    this.clock = clock;
    this.peers = peers;
    this.ledgerClient = ledgerClient;
    this.rulings = rulings;
    this.shedder = shedder;
    stragglers = new Stragglers(context, peers);
  }

  public void serve(Router router) {
    router.on(FeedProtocol.WATCH, this::watch);
    router.on(FeedProtocol.ASK, this::ask);
    router.on(
        FeedProtocol.EXCLUDED,
        empty ->
            exclusions.ground(
                ledgerClient.catalog(), Math.max(clock.current(), ledgerClient.now().published())));
  }

  private CompletableFuture<View> watch(Watch watch) {
    String source = watch.source();
    if (source == null) {
      throw new CallException(
          CallException.Code.INVALID,
          "this feed names no source, so it is from release 0.4.0 or earlier; upgrade it");
    }
    int version = Math.max(watch.version(), CatalogPart.CLUSTER_VERSION.absent());
    return ledgerClient
        .await(
            now -> watch.immediately() || now.published() > watch.published(),
            FeedProtocol.WATCH_MILLIS)
        .thenApply(now -> view(now.published(), sources.of(source).inVersion(version)));
  }

  private View view(long published, SourceStatus source) {
    Catalog catalog = ledgerClient.catalog();
    long epoch = Math.max(clock.current(), published);
    Parameters parameters = context.settings().parameters();
    return new View(
        peers.boot(),
        clock.nowMillis(),
        published,
        catalog.version(),
        peers.all(),
        GrowingCarry.limit(catalog.rulesAt(parameters, epoch), catalog, parameters, epoch),
        Catalog.standing(catalog.changes()).stream()
            .filter(change -> change.from() > epoch)
            .toList(),
        shedder.sharesForFeeds(),
        source,
        exclusions.version(catalog, epoch),
        shedder.roomFor(SourceNames.number(source.name())),
        optOuts.kind(),
        optOuts.version(),
        catalog.get(CatalogPart.CLUSTER_VERSION),
        sources.lostTables(source.name()));
  }

  private CompletableFuture<Rulings> ask(Ask ask) {
    if (ask.shards().size() > Shards.COUNT
        || ask.shards().stream().anyMatch(shard -> shard < 0 || shard >= Shards.COUNT)) {
      throw new CallException(CallException.Code.INVALID, "shards go from 0 to 127");
    }
    return ledgerClient
        .await(now -> now.published() >= ask.epoch(), CATCH_UP_MILLIS)
        .thenCompose(
            now -> {
              Optional<Decision> decision = now.settling(ask.epoch());
              return decision.map(Decision::epoch).orElse(ask.epoch()) <= now.published()
                  ? new Inquiry(ask, decision.orElse(null)).start()
                  : CompletableFuture.completedFuture(new Rulings(List.of()));
            });
  }

  /**
   * Finds rulings in the decision itself, if the ledger still has it, then here, then on the other
   * proxies.
   */
  private final class Inquiry {
    private final Ask ask;
    private final Map<Integer, Ruling> found = new TreeMap<>();
    private final CompletableFuture<Rulings> done = new CompletableFuture<>();
    private int calls;
    private boolean askedOthers;

    Inquiry(Ask ask, @Nullable Decision decision) {
      this.ask = ask;
      for (int shard : ask.shards()) {
        if (decision != null
            && (decision.epoch() != ask.epoch()
                || decision.shards().get(shard).parcels() == Decision.NONE)) {
          found.put(shard, Ruling.nothing(shard));
        }
      }
    }

    /** This proxy may be slow with its scans, and the shard's other holder done. */
    CompletableFuture<Rulings> start() {
      await(stragglers.ifLate(rulings.rule(unanswered()), this::askOthers));
      return done;
    }

    private void askOthers() {
      if (!askedOthers) {
        askedOthers = true;
        Ask rest = unanswered();
        peers.others().forEach(peer -> await(peers.call(peer, ProxyProtocol.RULE, rest)));
      }
    }

    private void await(CompletableFuture<Rulings> call) {
      calls++;
      context.loop().when(call, some -> heard(some.rulings()), failure -> heard(List.of()));
    }

    private void heard(List<Ruling> rulings) {
      rulings.forEach(ruling -> found.put(ruling.shard(), ruling));
      if (!unanswered().shards().isEmpty()) {
        askOthers();
      }
      if (--calls == 0 && found.isEmpty()) {
        context
            .loop()
            .schedule(
                EMPTY_ANSWER_MILLIS * peers.others().size(),
                () -> done.complete(new Rulings(List.of())));
      } else if (calls == 0 || unanswered().shards().isEmpty()) {
        done.complete(
            RulingStore.page(
                ask.bitmaps()
                    ? found.values()
                    : Iterables.transform(
                        found.values(),
                        ruling -> ruling.withoutBitmaps(Verdict.OVERLOADED.code()))));
      }
    }

    private Ask unanswered() {
      List<Integer> shards =
          ask.shards().stream().filter(each -> !found.containsKey(each)).toList();
      return new Ask(ask.feed(), ask.epoch(), shards, true);
    }
  }
}
