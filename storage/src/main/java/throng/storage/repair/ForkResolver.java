package throng.storage.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Quorum;
import throng.model.Role;
import throng.model.Signed;
import throng.net.node.NodeContext;
import throng.protocol.Ancestry;
import throng.protocol.ReadProtocol;
import throng.protocol.RepairProtocol;
import throng.storage.common.StorageErrors;
import throng.storage.store.ChainedManifest;
import throng.storage.store.LocalStore;
import throng.storage.writes.WriteHandler;

/**
 * Keeps a server in the history that most servers hold. A restore leaves two histories, both signed
 * by the same proxies, and a server that returns on its old disk holds the wrong one. Proxies go on
 * only from a manifest that a majority has taken, so the majority's is the live one.
 *
 * <p>All news between servers passes through here. None is taken from another history, and a server
 * that has just started hands none on until a majority has shown no conflict with it.
 */
public final class ForkResolver {
  private static final long CALL_MILLIS = 2000;

  /** A vote asks every server, and a forked one may go on calling until it has healed. */
  private static final long BETWEEN_VOTES_MILLIS = 300;

  private static final Logger LOG = LoggerFactory.getLogger(ForkResolver.class);

  private final NodeContext context;
  private final LocalStore store;
  private final WriteHandler writes;
  private final Set<String> agreeing = new HashSet<>();
  private boolean confirmed;
  private boolean voting;
  private int opposed;

  public ForkResolver(NodeContext context, LocalStore store, WriteHandler writes) {
    this.context = context;
    this.store = store;
    this.writes = writes;
    agreeing.add(context.self().name());
  }

  /** Whether a majority has, since the start, shown no conflict with this server's history. */
  public boolean isConfirmed() {
    confirmed =
        confirmed
            || isMajority(servers().stream().filter(at -> agreeing.contains(at.name())).count());
    return confirmed;
  }

  public Optional<String> problem() {
    return opposed == 0
        ? Optional.empty()
        : Optional.of(
            "holds another history than %d storage servers, and no majority says which is right"
                .formatted(opposed));
  }

  /** Votes again while the last vote left a conflict open, or a proxy has contradicted it. */
  public void round() {
    if (opposed > 0 || writes.problem().isPresent()) {
      vote();
    }
  }

  /** What to tell a peer. */
  public ReadProtocol.News newsSince(ReadProtocol.Seen seen) {
    ReadProtocol.News news = store.newsSince(seen, context.loop().wallMillis());
    if (news.ancestry() == Ancestry.CONFLICTING) {
      vote();
    }
    return isConfirmed()
        ? news
        : new ReadProtocol.News(
            null, null, news.oldest(), news.wallMillis(), news.head(), news.ancestry());
  }

  /** Takes what is new in a peer's answer, and fails unless that leaves this server level. */
  CompletableFuture<?> adopt(Node peer, ReadProtocol.Seen asked, ReadProtocol.News news) {
    if (conflicts(news)) {
      agreeing.remove(peer.name());
      vote();
      return CompletableFuture.failedFuture(StorageErrors.unavailable("it holds another history"));
    }
    agreeing.add(peer.name());
    return writes
        .adopt(peer, asked, news)
        .thenRun(
            () -> {
              if (news.head().epoch() > store.chain().newest()) {
                throw StorageErrors.unavailable(
                    "it can't yet show where its newest manifest leads");
              }
            });
  }

  /**
   * Makes way for a manifest that this server's newest vouches for, if most servers hold that too.
   */
  CompletableFuture<?> makeWayFor(ChainedManifest chained) {
    int history = store.chain().history();
    return store.chain().fits(chained)
        ? completedFuture(null)
        : askAll()
            .thenCompose(
                answers -> {
                  List<ReadProtocol.News> holders = holders(answers);
                  if (!isMajority(1 + holders.size()) || history != store.chain().history()) {
                    throw StorageErrors.unavailable(
                        "most servers have yet to show the same history");
                  }
                  return abandonFor(chained, holders);
                });
  }

  /** Asks every server, and takes up their history if most conflict with this one's. */
  private void vote() {
    if (!voting) {
      voting = true;
      int history = store.chain().history();
      Runnable rest = () -> context.loop().schedule(BETWEEN_VOTES_MILLIS, () -> voting = false);
      context
          .loop()
          .when(
              askAll()
                  .thenCompose(
                      answers ->
                          history == store.chain().history()
                              ? count(answers)
                              : completedFuture(null)),
              done -> rest.run(),
              failure -> rest.run());
    }
  }

  private CompletableFuture<?> count(List<ReadProtocol.News> answers) {
    List<ReadProtocol.News> against = answers.stream().filter(this::conflicts).toList();
    opposed = isMajority(1 + answers.size() - against.size()) ? 0 : against.size();
    Optional<Signed> newest =
        against.stream()
            .filter(news -> news.manifest() != null)
            .max(Comparator.comparingLong(news -> news.head().epoch()))
            .map(ReadProtocol.News::manifest);
    if (!isMajority(against.size()) || newest.isEmpty()) {
      return completedFuture(null);
    }
    return writes
        .checkedManifest(newest.get())
        .thenCompose(chained -> abandonFor(chained, against))
        .thenCompose(done -> writes.manifest(newest.get()))
        .thenRun(() -> opposed = 0);
  }

  /** The catalog goes too: its version may be one that the live history has yet to use. */
  private CompletableFuture<?> abandonFor(
      ChainedManifest chained, List<ReadProtocol.News> majority) {
    LOG.warn("most servers hold another history up to epoch {}; taking it up", chained.epoch());
    return majority.stream()
        .map(ReadProtocol.News::catalog)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(signed -> Catalog.decode(signed.content()).version()))
        .map(writes::replaceCatalog)
        .orElse(completedFuture(null))
        .thenCompose(done -> store.abandon(chained))
        .thenRun(writes::forgetContradiction);
  }

  private static List<ReadProtocol.News> holders(List<ReadProtocol.News> answers) {
    return answers.stream().filter(news -> news.ancestry() == Ancestry.INCLUDED).toList();
  }

  /** Whichever of the two is ahead can tell. */
  private boolean conflicts(ReadProtocol.News news) {
    return news.ancestry() == Ancestry.CONFLICTING
        || store.chain().ancestry(news.head()) == Ancestry.CONFLICTING;
  }

  /** The answers of the peers that give one, about this server's newest manifest. */
  private CompletableFuture<List<ReadProtocol.News>> askAll() {
    ManifestId head = store.chain().headId();
    ReadProtocol.Seen seen = new ReadProtocol.Seen(Epochs.NONE, -1, head);
    List<CompletableFuture<Optional<ReadProtocol.News>>> calls =
        servers().stream()
            .filter(server -> !server.name().equals(context.self().name()))
            .map(
                peer ->
                    context
                        .network()
                        .call(peer, RepairProtocol.NEWS, seen, CALL_MILLIS)
                        .handle((news, failure) -> Optional.ofNullable(news)))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> calls.stream().flatMap(call -> call.join().stream()).toList());
  }

  private boolean isMajority(long count) {
    return Quorum.reached(count, servers().size());
  }

  private List<Node> servers() {
    return store.catalogs().current().nodes(Role.STORAGE);
  }
}
