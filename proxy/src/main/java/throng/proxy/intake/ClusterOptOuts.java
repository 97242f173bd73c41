package throng.proxy.intake;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.Feed;
import throng.client.ListedPhones;
import throng.client.OptOutList;
import throng.client.PhoneSet;
import throng.client.ids.PhoneHash;
import throng.client.wire.Batch;
import throng.client.wire.OptOutProtocol;
import throng.client.wire.OptOutProtocol.Page;
import throng.client.wire.OptOutProtocol.PageRequest;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.IdKind;
import throng.model.Parameters;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.peers.PeerClient;

/**
 * The cluster's opt-out list, as this proxy reads it, and as the others do. The catalog names the
 * file, so a proxy that is added or restored without it takes no reports. Nor does one that can't
 * vouch for the lists, as after a pause. JSON requests are given the lists, feeds fetch them, and a
 * parcel that has a listed phone all the same is left out.
 */
public final class ClusterOptOuts {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterOptOuts.class);

  private static final long PATIENCE_MILLIS = 1000;
  private static final long RETRY_MILLIS = 50;

  /** A tick that comes so early still polls, since the list's lease has little to spare. */
  private static final long EARLY_MILLIS = 50;

  /** For so long, the status names a source that sent a listed phone. */
  private static final long BLAME_MILLIS = 60_000;

  private final Loop loop;
  private final Parameters parameters;
  private final Supplier<Catalog> catalog;
  private final IntFunction<String> sourceNames;
  private final byte[] phoneKey;
  private final PeerOptOuts others;
  private final SettledLists settled;
  private @Nullable Catalog followed;
  private IdKind kind = IdKind.UNSTATED;
  private String path = "";
  private Optional<OptOutList> list = Optional.empty();
  private boolean polling;
  private long nextPollMillis = Long.MIN_VALUE;

  private int blamed;
  private long blamedUntil = Long.MIN_VALUE;

  /** {@code sourceNames} gives the name of a source's number. */
  public ClusterOptOuts(
      NodeContext context,
      PeerClient peers,
      byte[] phoneKey,
      Supplier<Catalog> catalog,
      IntFunction<String> sourceNames) {
    loop = context.loop();
    parameters = context.settings().parameters();
    this.phoneKey = phoneKey.clone();
    this.catalog = catalog;
    others = new PeerOptOuts(context, peers);
    settled = new SettledLists(loop);
    this.sourceNames = sourceNames;
    context.router().answer(OptOutProtocol.PAGE, this::page);
    context.router().answer(OptOutProtocol.PEERS_PAGE, this::page);
  }

  public IdKind kind() {
    follow();
    return kind;
  }

  /** What a view tells a feed of the list. */
  public long version() {
    follow();
    Optional<PhoneSet> phones = phones();
    if (phones.isPresent()) {
      return phones.get().digest();
    }
    return screens() ? OptOutProtocol.UNREAD : OptOutProtocol.NO_LIST;
  }

  /** Before the cluster's version knows of it, a proxy may run that checks only JSON. */
  private boolean screens() {
    return !path.isEmpty() && knowsOfLists();
  }

  private boolean knowsOfLists() {
    return catalog.get().get(CatalogPart.CLUSTER_VERSION) >= IdKind.FIRST_VERSION;
  }

  private Optional<PhoneSet> phones() {
    return list.flatMap(OptOutList::lastSound).map(ListedPhones::phones);
  }

  private Page page(PageRequest request) {
    PhoneSet phones =
        phones()
            .filter(newest -> newest.digest() == request.version())
            .or(() -> settled.find(request.version()))
            .orElseThrow(() -> new CallException(CallException.Code.INVALID, "it has changed"));
    return new Page(phones.places(), phones.slice(request.from(), OptOutProtocol.PAGE_PHONES));
  }

  /** Every list that is in force, or nothing if this proxy can't tell. */
  private Optional<List<PhoneSet>> inForce() {
    follow();
    others.follow(phones());
    Optional<PhoneSet> own = list.flatMap(OptOutList::current).map(ListedPhones::phones);
    Optional<List<PhoneSet>> all =
        others
            .lists()
            .filter(theirs -> own.isPresent() || path.isEmpty())
            .map(theirs -> Stream.concat(own.stream(), theirs.stream()).distinct().toList());
    settled.follow(all);
    return all;
  }

  /**
   * Gives the phones of a batch that have opted out, or nothing if this proxy can't tell.
   *
   * @param repacks its feed sends a refused parcel again at once. Any other is given time to hear
   *     of a new entry.
   */
  CompletableFuture<Optional<LongSet>> screen(Batch batch, boolean repacks) {
    follow();
    Optional<List<PhoneSet>> known = knowsOfLists() ? inForce() : Optional.of(List.of());
    if (known.isEmpty() || known.get().isEmpty()) {
      return completedFuture(known.map(none -> LongSet.of()));
    }
    List<PhoneSet> newest = known.get();
    List<PhoneSet> heardOf = repacks ? newest : settled.lists();
    return loop.offload(() -> listed(batch, newest, heardOf))
        .thenApply(
            listed -> {
              if (!repacks && !listed.isEmpty()) {
                blamed = Parcel.source(batch.parcels().get(0).feed());
                blamedUntil = loop.elapsedMillis() + BLAME_MILLIS;
              }
              return Optional.of(listed);
            });
  }

  private static LongSet listed(Batch batch, List<PhoneSet> newest, List<PhoneSet> heardOf) {
    LongSet listed = new LongOpenHashSet();
    for (Parcel parcel : batch.parcels()) {
      Rows rows = new Rows(parcel.rows());
      for (int row = 0; row < rows.size(); row++) {
        long phone = rows.phone(row);
        if (PhoneSet.anyContains(newest, phone) && PhoneSet.anyContains(heardOf, phone)) {
          listed.add(phone);
        }
      }
    }
    return listed;
  }

  /**
   * Gives a request's feed the lists that are in force, and completes with whether that could be
   * done soon. A proxy that was paused or cut off may have an old list, or an old catalog that
   * names none.
   *
   * @param feed is connected, so the other proxies have just told it their catalog's version
   */
  CompletableFuture<Boolean> applyTo(Feed feed) {
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    apply(feed, loop.elapsedMillis() + PATIENCE_MILLIS, applied);
    return applied;
  }

  private void apply(Feed feed, long deadline, CompletableFuture<Boolean> applied) {
    Optional<List<PhoneSet>> lists = inForce();
    if (catalog.get().version() >= feed.catalogVersion() && lists.isPresent()) {
      feed.optOut(phone -> PhoneSet.anyContains(lists.get(), phone));
      list.flatMap(OptOutList::lastSound).ifPresent(feed::optOut);
      applied.complete(true);
    } else if (loop.elapsedMillis() >= deadline) {
      applied.complete(false);
    } else {
      loop.schedule(RETRY_MILLIS, () -> apply(feed, deadline, applied));
    }
  }

  boolean isUnreadable() {
    follow();
    return list.flatMap(OptOutList::problem).isPresent();
  }

  /** What the operator must mend. */
  public Optional<String> problem() {
    follow();
    return list.flatMap(OptOutList::problem)
        .or(others::problem)
        .map(why -> "takes no %s, since %s".formatted(screens() ? "reports" : "JSON", why))
        .or(
            () ->
                loop.elapsedMillis() < blamedUntil
                    ? Optional.of(
                        "refuses some reports of %s, whose feed sends phones that have opted out; upgrade that feed, or give it the list"
                            .formatted(sourceNames.apply(blamed)))
                    : Optional.empty());
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is large, and never changes.
  private void follow() {
    Catalog now = catalog.get();
    if (now == followed) {
      return;
    }
    followed = now;
    IdKind stated = IdKind.of(parameters, now);
    String wanted = now.get(CatalogPart.JSON_OPT_OUT);
    if (!stated.equals(kind) || !wanted.equals(path)) {
      kind = stated;
      path = wanted;
      list = wanted.isEmpty() ? Optional.empty() : Optional.of(open());
    }
  }

  private OptOutList open() {
    PhoneHash hash = new PhoneHash(phoneKey, parameters.country(), kind);
    return new OptOutList(Path.of(path), () -> hash, LOG::info, loop::wallMillis);
  }

  /** To be called several times a second. */
  public void tick() {
    inForce();
    // A reading that is under way mostly gives the list that the others have.
    if (!polling) {
      others.fetch();
    }
    OptOutList current = list.orElse(null);
    if (current != null && !polling && loop.elapsedMillis() >= nextPollMillis) {
      nextPollMillis = loop.elapsedMillis() + OptOutList.POLL_MILLIS - EARLY_MILLIS;
      polling = true;
      loop.when(
          loop.offload(Executors.callable(current::poll, true)),
          done -> polling = false,
          failure -> polling = false);
    }
  }
}
