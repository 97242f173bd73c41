package throng.cluster.admin;

import com.google.common.collect.Lists;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.LastEpochFile;
import throng.cluster.folder.TopologyRules;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.OperatorChange;
import throng.model.Parameters;
import throng.model.RestoreNotes;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.CallException;
import throng.net.Settings;
import throng.net.node.ClientEndpoint;
import throng.net.rpc.RpcMethod;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Closed;
import throng.protocol.AdminProtocol.Current;
import throng.protocol.AdminProtocol.Note;
import throng.protocol.sheets.SheetLibrary;
import throng.proxy.catalog.CatalogRoom;
import throng.proxy.catalog.OldOutlines;

/** An operator's client of a running cluster. Its methods block, and any thread may call them. */
public final class AdminClient implements Closeable {
  private static final long TIMEOUT_MILLIS = 10_000;

  /** A proxy checks new places against all others before it answers. */
  private static final long MILLIS_A_PLACE = 2;

  private static final int MAX_REDRAFTS = 10;
  static final String NOT_HANDED_ON =
      "it may lack this folder's revocations and exclusions; to be sure, it takes two running proxies that this folder has not revoked";

  /** Enough for the ledger to elect a leader, and for a change to reach every gateway. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Path dir;
  private final Path folder;

  /** What the operators' folders in {@link #dir} held when this was opened. */
  private final List<Catalog> inFolders;

  private final ClientEndpoint endpoint;
  private final SignedCatalogFile signedCatalog;
  private final SheetAdmin sheets;
  private final StatusCollector statusCollector;
  private final AtomicReference<Catalog> known;
  private volatile @Nullable Catalog live;
  private volatile boolean learned;
  private volatile List<String> returnedNodes = List.of();

  private AdminClient(Path dir, Path folder, ClientEndpoint endpoint, List<Catalog> inFolders) {
    this.folder = folder;
    this.inFolders = inFolders;
    this.signedCatalog = new SignedCatalogFile(folder);
    this.sheets = new SheetAdmin(endpoint, folder);
    this.dir = dir;
    this.endpoint = endpoint;
    this.statusCollector = new StatusCollector(endpoint.network());
    this.known = new AtomicReference<>(endpoint.settings().catalog());
  }

  /** Opens an operator's folder, or the first operator of a cluster's folder. */
  public static AdminClient open(Path dir) throws IOException {
    return open(dir, any -> true);
  }

  /** Acts as an acceptable operator, if {@code dir} has one, and keeps its settings up to date. */
  public static AdminClient open(Path dir, Predicate<Settings> acceptable) throws IOException {
    Path folder = OperatorChooser.in(dir, acceptable);
    List<Catalog> inFolders = FolderRecords.catalogsIn(dir);
    ClientEndpoint endpoint = ClientEndpoint.open(folder);
    Role role = endpoint.credentials().role();
    if (role != Role.OPERATOR) {
      endpoint.close();
      throw new IllegalArgumentException(
          dir + " is the folder of a " + role + ", and this needs an operator's");
    }
    return new AdminClient(dir, folder, endpoint, inFolders);
  }

  public Parameters parameters() {
    return endpoint.settings().parameters();
  }

  public String name() {
    return endpoint.credentials().name();
  }

  public ClientEndpoint endpoint() {
    return endpoint;
  }

  public SignedCatalogFile signedCatalog() {
    return signedCatalog;
  }

  public SheetAdmin sheets() {
    return sheets;
  }

  /** The newest catalog that this operator has seen. It asks nobody. */
  public Catalog knownCatalog() {
    return Objects.requireNonNull(known.get());
  }

  /** The catalog as the proxies have it now. */
  public Catalog catalog() throws IOException {
    return current().catalog();
  }

  Current current() throws IOException {
    return current(ask(knownCatalog().nodes(Role.PROXY)));
  }

  /** After a restore, this folder may be all that still knows of a revocation. It hands that on. */
  private Current current(List<Member> proxies) throws IOException {
    CatalogReader reading = CatalogReader.of(this, proxies);
    Optional<Map.Entry<String, Current>> lone = reading.onlyAnswer();
    if (lone.isPresent()) {
      // That may be a thief's catalog, so it is not learned, and no other proxy is sent it.
      new RecordCourier(this, records(), proxy -> proxy.name().equals(lone.get().getKey()))
          .handOn(lone.get().getValue());
    }
    return learn(new RecordCourier(this, records(), proxy -> true).handOn(reading.mostGiven()));
  }

  private FolderRecords records() {
    FolderRecords records = FolderRecords.of(knownCatalog());
    for (Catalog other : inFolders) {
      records = records.plus(other);
    }
    return records;
  }

  /**
   * The nodes that were removed before a restore, and that the cluster had when it was last asked.
   */
  public List<String> returnedNodes() {
    return returnedNodes;
  }

  /**
   * The catalog that the proxies last gave, or else the known one. It lacks what a restore gave up.
   */
  public Catalog liveCatalog() {
    return Objects.requireNonNullElseGet(live, this::knownCatalog);
  }

  static long version(Member member) {
    return member.answer() == null ? -1 : member.answer().catalog();
  }

  private Current learn(Current current) throws IOException {
    Catalog catalog = current.catalog();
    live = catalog;
    returnedNodes =
        Stream.concat(
                records().revocations().nodesIn(catalog).stream(),
                RestoreNotes.shunned(catalog).stream())
            .distinct()
            .toList();
    Catalog before = known.getAndUpdate(old -> old.version() < catalog.version() ? catalog : old);
    if (before.version() < catalog.version()) {
      ClusterFolder.remember(dir, catalog);
      learned = true;
    } else if (catalog.protectsMoreThan(before)) {
      signedCatalog.expectRival();
    }
    return current;
  }

  /** Asks every node, those that were added since this operator last looked too. */
  public ClusterStatus status() throws IOException {
    List<Member> members = ask(knownCatalog().nodes());
    List<Member> proxies = new ClusterStatus(members).nodes(Role.PROXY);
    long newest = proxies.stream().mapToLong(AdminClient::version).max().orElseThrow();
    long known = knownCatalog().version();
    if (newest > known
        || (known > Catalog.FIRST_VERSION && proxies.stream().anyMatch(Member::ready))) {
      try {
        Catalog now = current(proxies).catalog();
        if (newest != known
            || now.version() != known
            || !now.nodes().equals(Lists.transform(members, Member::node))) {
          members = ask(now.nodes());
        }
      } catch (IOException | IllegalArgumentException ledgerNotUp) {
        // A proxy gives the catalog only once its ledger is up. Its status says what it waits for.
        members =
            members.stream()
                .map(
                    at ->
                        newest < known && at.ready() && proxies.contains(at)
                            ? at.withProblem(NOT_HANDED_ON)
                            : at)
                .toList();
      }
    }
    if (new ClusterStatus(members).nodes(Role.STORAGE).stream().anyMatch(Member::ready)) {
      signedCatalog.refresh(this);
    }
    for (Member member : members) {
      if (member.node().role() != Role.GATEWAY && member.describe().contains(SheetLibrary.LACKS)) {
        sheets.handOn(knownCatalog(), member.node());
      }
    }
    List<Node> nodes = members.stream().map(Member::node).toList();
    return new ClusterStatus(
        StorageLag.noted(this, members).stream()
            .map(
                at ->
                    TopologyRules.whyItShouldVote(at.node(), nodes)
                        .or(() -> TopologyRules.whySiteIsCrowded(at.node(), nodes))
                        .or(
                            () ->
                                Optional.of(at.name())
                                    .filter(returnedNodes::contains)
                                    .map(Revocations::adviceFor))
                        .map(at::withProblem)
                        .orElse(at))
            .toList());
  }

  public Member ask(Node node) {
    return ask(List.of(node)).get(0);
  }

  public List<Member> ask(List<Node> nodes) {
    return statusCollector.ask(nodes);
  }

  /**
   * Changes the catalog, and returns once the ledger has decided so. The edit is applied afresh if
   * another operator's change came first. A proposal whose answer was lost is sent again as it was,
   * so an edit is never applied to its own result.
   */
  public Catalog change(Function<Current, CatalogDraft> edit) throws IOException {
    new AuditAdmin(this).handOn();
    Current current = current();
    int redrafts = 0;
    boolean madeRoom = false;
    while (true) {
      Catalog proposal = edit.apply(current).build();
      if (!madeRoom && CatalogRoom.isShort(parameters(), current.catalog(), proposal)) {
        madeRoom = true;
        current = makeRoom(current);
        continue;
      }
      try {
        current = propose(proposal);
      } catch (IllegalArgumentException refused) {
        // In a replay, the slot that it was drafted for may have begun meanwhile.
        long slot = current.firstFreeSlot();
        current = current();
        if (current.firstFreeSlot() == slot || ++redrafts > MAX_REDRAFTS) {
          throw refused;
        }
      }
      Catalog decided = current.catalog();
      if (decided.withoutTrail().equals(proposal.withoutTrail())) {
        return decided;
      }
    }
  }

  /**
   * Drops the outlines that no kept epoch needs. If that fails, the change may fit all the same.
   */
  private Current makeRoom(Current current) throws IOException {
    Catalog catalog = current.catalog();
    Optional<Manifest> newest =
        StorageHeads.ask(this, catalog).signedManifest().map(StorageHeads::manifestIn);
    Epochs epochs = parameters().epochs();
    Catalog smaller =
        OldOutlines.dropFrom(
            catalog,
            epochs,
            newest.map(Manifest::expiredBefore).orElse(Epochs.NONE),
            newest.map(head -> epochs.slot(head.epoch())).orElse(Long.MIN_VALUE));
    try {
      return smaller.equals(catalog)
          ? current
          : propose(smaller.withVersion(catalog.version() + 1));
    } catch (IllegalArgumentException refused) {
      return current;
    }
  }

  /** Adds an act to the audit trail, and returns once the ledger has it. */
  void note(String what) throws IOException {
    Catalog before = catalog();
    while (true) {
      Note note = new Note(before.version() + 1, what);
      Catalog after =
          learn(insist(proxy -> proxy.answer() != null, AdminProtocol.NOTE, note)).catalog();
      List<OperatorChange> added = new ArrayList<>(after.get(CatalogPart.AUDIT));
      added.removeAll(Set.copyOf(before.get(CatalogPart.AUDIT)));
      if (added.stream()
          .anyMatch(line -> line.equals(OperatorChange.of(line.timeMillis(), name(), what)))) {
        return;
      }
      before = after;
    }
  }

  /** Notes that the proxies have signed an epoch, so that no rotation voids it. */
  public void rememberEpoch(long epoch) throws IOException {
    LastEpochFile.raise(folder, epoch);
  }

  /** The operator's folder, or its cluster's. */
  public Path dir() {
    return dir;
  }

  private Current propose(Catalog proposal) throws IOException {
    boolean adds = proposal.lastPlaceId() > liveCatalog().lastPlaceId();
    long millis = TIMEOUT_MILLIS + (adds ? MILLIS_A_PLACE * proposal.lastPlaceId() : 0);
    // A proxy that waits for a storage server is not ready, and the change may be its removal.
    return learn(insist(proxy -> proxy.answer() != null, AdminProtocol.PROPOSE, proposal, millis));
  }

  /**
   * Lets a restored cluster take reports again, after the last epoch that it may have been fed.
   *
   * @return the last epoch that is closed, which may be a later one
   */
  public long reopen(long fed) throws IOException {
    long closed = insist(Member::leader, AdminProtocol.REOPEN, new Closed(fed)).epoch();
    rememberEpoch(closed);
    // Feeds come next, so this folder's revocations and exclusions are handed on now.
    current();
    return closed;
  }

  /** Calls the proxies that are fit for it, in turn, until one has carried out the request. */
  <Q, R> R insist(Predicate<Member> fit, RpcMethod<Q, R> method, Q request) throws IOException {
    return insist(fit, method, request, TIMEOUT_MILLIS);
  }

  private <Q, R> R insist(Predicate<Member> fit, RpcMethod<Q, R> method, Q request, long millis)
      throws IOException {
    List<R> decided = new ArrayList<>();
    AtomicReference<String> failure = new AtomicReference<>("no proxy that could take it answers");
    Polling.until(
        TIMEOUT,
        () -> {
          for (Member proxy : ask(knownCatalog().nodes(Role.PROXY))) {
            if (fit.test(proxy) && decided.isEmpty()) {
              try {
                decided.add(attempt(proxy.node(), method, request, millis));
              } catch (CallException e) {
                if (e.code() == CallException.Code.INVALID) {
                  throw new IllegalArgumentException(e.getMessage(), e);
                }
                failure.set(proxy.name() + ": " + e.getMessage());
              }
            }
          }
          return !decided.isEmpty();
        });
    if (decided.isEmpty()) {
      throw new IOException("the ledger has not confirmed the change: " + failure.get());
    }
    return decided.get(0);
  }

  /**
   * Waits until every node of these roles that answers has this catalog or a newer one.
   *
   * @return the nodes that do not answer, which learn of it when they are back
   */
  public List<String> awaitSpread(Catalog catalog, List<Role> roles) throws IOException {
    return awaitSpread(catalog, roles, member -> false);
  }

  /** As {@link #awaitSpread(Catalog, List)}, but it does not wait for those that are excused. */
  List<String> awaitSpread(Catalog catalog, List<Role> roles, Predicate<Member> excused)
      throws IOException {
    List<Node> nodes = catalog.nodes().stream().filter(n -> roles.contains(n.role())).toList();
    List<Member> behind = new ArrayList<>();
    boolean spread =
        Polling.until(
            TIMEOUT,
            () -> {
              behind.clear();
              behind.addAll(ask(nodes));
              behind.removeIf(member -> version(member) >= catalog.version());
              return behind.stream().allMatch(excused.or(member -> member.answer() == null));
            });
    if (!spread) {
      throw new IOException(
          "the change is decided, but has not reached %s. 'throng status' says why; it arrives once that is mended"
              .formatted(behind.stream().map(Member::name).collect(Collectors.joining(", "))));
    }
    signedCatalog.refresh(this);
    return behind.stream().map(Member::name).toList();
  }

  /** Calls one node. */
  public <Q, R> R call(Node to, RpcMethod<Q, R> method, Q request) throws IOException {
    try {
      return attempt(to, method, request, TIMEOUT_MILLIS);
    } catch (CallException e) {
      throw new IOException(method.name() + " at " + to.name() + " failed: " + e.getMessage(), e);
    }
  }

  private <Q, R> R attempt(Node to, RpcMethod<Q, R> method, Q request, long millis)
      throws InterruptedIOException {
    return await(endpoint.network().call(to, method, request, millis));
  }

  public static <R> R await(CompletableFuture<R> future) throws InterruptedIOException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw CallException.of(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a node");
    }
  }

  public static IllegalArgumentException noSuchNode(String name, List<Node> nodes) {
    return new IllegalArgumentException(
        "there is no node '%s'; the nodes are %s"
            .formatted(name, nodes.stream().map(Node::name).collect(Collectors.joining(", "))));
  }

  /** A folder that has learned of places also keeps their sheets, since a restore may need them. */
  @Override
  public void close() {
    if (learned && Files.isWritable(folder)) {
      learned = false;
      sheets.keep(knownCatalog());
    }
    endpoint.close();
  }
}
