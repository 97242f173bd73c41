package throng.storage;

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
import throng.model.Role;
import throng.model.Signed;
import throng.net.NodeContext;
import throng.protocol.Ancestry;
import throng.protocol.Peering;
import throng.protocol.Reading;

/**
 * Keeps a server in the history that most servers hold. A restore leaves two histories, both signed
 * by the same proxies, and a server that returns on its old disk holds the wrong one. Proxies go on
 * only from a manifest that a majority has taken, so the majority's is the live one.
 *
 * <p>All news between servers passes through here. None is taken from another history, and a server
 * that has just started hands none on until a majority has shown no conflict with it.
 */
final class ForkResolver {
  private static final long CALL_MILLIS = 2000;

  /** A vote asks every server, and a forked one may go on calling until it has healed. */
  private static final long BETWEEN_VOTES_MILLIS = 300;

  private static final Logger LOG = LoggerFactory.getLogger(ForkResolver.class);

  private final NodeContext context;
  private final Store store;
  private final Intake intake;
  private final Set<String> agreeing = new HashSet<>();
  private boolean confirmed;
  private boolean voting;
  private int opposed;

  ForkResolver(NodeContext context, Store store, Intake intake) {
    this.context = context;
    this.store = store;
    this.intake = intake;
    agreeing.add(context.self().name());
  }

  /** Whether a majority has, since the start, shown no conflict with this server's history. */
  boolean isConfirmed() {
    confirmed =
        confirmed
            || isMajority(servers().stream().filter(at -> agreeing.contains(at.name())).count());
    return confirmed;
  }

  Optional<String> problem() {
    return opposed == 0
        ? Optional.empty()
        : Optional.of(
            "holds another history than %d storage servers, and no majority says which is right"
                .formatted(opposed));
  }

  /** Votes again while the last vote left a conflict open, or a proxy has contradicted it. */
  void round() {
    if (opposed > 0 || intake.problem().isPresent()) {
      vote();
    }
  }

  /** What to tell a peer. */
  Reading.News newsSince(Reading.Seen seen) {
    Reading.News news = store.newsSince(seen, context.loop().wallMillis());
    if (news.ancestry() == Ancestry.CONFLICTING) {
      vote();
    }
    return isConfirmed()
        ? news
        : new Reading.News(
            null, null, news.oldest(), news.wallMillis(), news.head(), news.ancestry());
  }

  /** Takes what is new in a peer's answer, and fails unless that leaves this server level. */
  CompletableFuture<?> adopt(Node peer, Reading.Seen asked, Reading.News news) {
    if (conflicts(news)) {
      agreeing.remove(peer.name());
      vote();
      return CompletableFuture.failedFuture(Refusals.unavailable("it holds another history"));
    }
    agreeing.add(peer.name());
    return intake
        .adopt(asked, news)
        .thenRun(
            () -> {
              if (news.head().epoch() > store.chain().newest()) {
                throw Refusals.unavailable("it can't yet show where its newest manifest leads");
              }
            });
  }

  /**
   * Makes way for a manifest that this server's newest vouches for, if most servers hold that too.
   */
  CompletableFuture<?> makeWayFor(Link link) {
    int history = store.chain().history();
    return store.chain().fits(link)
        ? completedFuture(null)
        : askAll()
            .thenCompose(
                answers -> {
                  List<Reading.News> holders = holders(answers);
                  if (!isMajority(1 + holders.size()) || history != store.chain().history()) {
                    throw Refusals.unavailable("most servers have yet to show the same history");
                  }
                  return abandonFor(link, holders);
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

  private CompletableFuture<?> count(List<Reading.News> answers) {
    List<Reading.News> against = answers.stream().filter(this::conflicts).toList();
    opposed = isMajority(1 + answers.size() - against.size()) ? 0 : against.size();
    Optional<Signed> newest =
        against.stream()
            .filter(news -> news.manifest() != null)
            .max(Comparator.comparingLong(news -> news.head().epoch()))
            .map(Reading.News::manifest);
    if (!isMajority(against.size()) || newest.isEmpty()) {
      return completedFuture(null);
    }
    return intake
        .checkedManifest(newest.get())
        .thenCompose(link -> abandonFor(link, against))
        .thenCompose(done -> intake.manifest(newest.get()))
        .thenRun(() -> opposed = 0);
  }

  /** The catalog goes too: its version may be one that the live history has yet to use. */
  private CompletableFuture<?> abandonFor(Link link, List<Reading.News> majority) {
    LOG.warn("most servers hold another history up to epoch {}; taking it up", link.epoch());
    return majority.stream()
        .map(Reading.News::catalog)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(signed -> Catalog.decode(signed.content()).version()))
        .map(intake::replaceCatalog)
        .orElse(completedFuture(null))
        .thenCompose(done -> store.abandon(link))
        .thenRun(intake::forgetContradiction);
  }

  private static List<Reading.News> holders(List<Reading.News> answers) {
    return answers.stream().filter(news -> news.ancestry() == Ancestry.INCLUDED).toList();
  }

  /** Whichever of the two is ahead can tell. */
  private boolean conflicts(Reading.News news) {
    return news.ancestry() == Ancestry.CONFLICTING
        || store.chain().ancestry(news.head()) == Ancestry.CONFLICTING;
  }

  /** The answers of the peers that give one, about this server's newest manifest. */
  private CompletableFuture<List<Reading.News>> askAll() {
    ManifestId head = store.chain().headId();
    Reading.Seen seen = new Reading.Seen(Epochs.NONE, -1, head);
    List<CompletableFuture<Optional<Reading.News>>> calls =
        servers().stream()
            .filter(server -> !server.name().equals(context.self().name()))
            .map(
                peer ->
                    context
                        .network()
                        .call(peer, Peering.NEWS, seen, CALL_MILLIS)
                        .handle((news, failure) -> Optional.ofNullable(news)))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> calls.stream().flatMap(call -> call.join().stream()).toList());
  }

  private boolean isMajority(long count) {
    return 2 * count > servers().size();
  }

  private List<Node> servers() {
    return store.catalogs().current().nodes(Role.STORAGE);
  }
}
