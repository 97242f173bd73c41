package throng.proxy.publishing;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.PublisherKeys;
import throng.model.Quorum;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.protocol.PublishProtocol;
import throng.proxy.storage.StorageClient;
import throng.proxy.storage.StorageHighWatermark;

/**
 * Asks storage servers what is newest there, and keeps who has answered. A <em>round</em> begins
 * whenever the ledger may have lost something.
 */
final class StorageSurvey {
  static final long RETRY_MILLIS = 250;

  /** One of the majority may have lost its disk, so the others are given a while to answer too. */
  private static final long STRAGGLERS_MILLIS = 500;

  /** Whoever acts on the answers. */
  interface Owner {
    /** The servers to ask. */
    List<Node> servers();

    /** The ledger's newest epoch. */
    long lastEpoch();

    /** Whether the catalog that a manifest was made under is known. */
    boolean canFollow(Manifest manifest);

    /** Takes each answer's catalog, even from a server whose epochs are not to be believed yet. */
    void onCatalog(Node server, StorageHighWatermark shown);

    /** Runs after an answer has been counted. */
    void onAnswer();
  }

  private final NodeContext context;
  private final Loop loop;
  private final StorageClient storage;
  private final RevocationLease lease;
  private final Owner owner;
  private final Set<String> asking = new HashSet<>();

  /** The newest manifest that each server has shown. */
  private final Map<String, Manifest> heads = new TreeMap<>();

  /** The servers that have answered in this round. */
  private Set<String> heard = new HashSet<>();

  /** Those that have answered since this proxy was elected, perhaps by voters with old disks. */
  private Set<String> heardSinceElection = new HashSet<>();

  /** What those that have answered in this round have prepared. */
  private Preparations preparations = new Preparations(this::isMajority);

  private @Nullable Verified lastVerified;
  private @Nullable Manifest newest;
  private long noticed = Epochs.NONE;
  private long majoritySince = Long.MAX_VALUE;
  private boolean heardEnough;
  private boolean heardUnconfirmed;
  private String lastFailure = "";

  private record Verified(
      PublishProtocol.Tip tip, PublisherKeys keys, CompletableFuture<StorageHighWatermark> shown) {}

  StorageSurvey(NodeContext context, StorageClient storage, RevocationLease lease, Owner owner) {
    this.context = context;
    this.storage = storage;
    this.lease = lease;
    this.owner = owner;
    loop = context.loop();
  }

  /** Begins a round: earlier answers no longer count. */
  void newRound() {
    heard = new HashSet<>();
    preparations = new Preparations(this::isMajority);
    recount();
  }

  /** As {@link #newRound}, for when storage may have been restored. */
  void forgetNewest() {
    newest = null;
    newRound();
  }

  /** Keeps the round's answers, for when the servers have changed. */
  void recount() {
    heardEnough = false;
    majoritySince = Long.MAX_VALUE;
  }

  void onElection() {
    heardSinceElection = new HashSet<>();
  }

  /** Asks those who have yet to answer in this round, unless it is over. */
  void poll() {
    if (!heardEnough) {
      long time = loop.elapsedMillis();
      majoritySince = isMajority(heard) ? Math.min(majoritySince, time) : Long.MAX_VALUE;
      heardEnough = unheard().isEmpty() || majoritySince <= time - STRAGGLERS_MILLIS;
    }
    if (isWaiting()) {
      askAllBut(heard);
    }
  }

  void pollSinceElection() {
    askAllBut(heardSinceElection);
  }

  /** Asks one server outside any round. */
  void probe(Node server, Consumer<StorageHighWatermark> onAnswer) {
    if (asking.add(server.name())) {
      loop.when(
          read(server),
          shown -> {
            asking.remove(server.name());
            onAnswer.accept(shown);
          },
          failure -> asking.remove(server.name()));
    }
  }

  /** A manifest on a single server is final too, so a lost epoch is a gap only if none has it. */
  boolean isWaiting() {
    return !heardEnough || unfinished().isPresent() || needsEveryServer();
  }

  boolean needsEveryServer() {
    return noticed > owner.lastEpoch()
        && !unheard().isEmpty()
        && !preparations.noneAfter(settled())
        && unfinished().isEmpty();
  }

  /** The manifest that a lost ledger had begun to publish, and that must be published first. */
  Optional<Manifest> unfinished() {
    return heardEnough && noticed > owner.lastEpoch()
        ? preparations.onlyAfter(settled(), newest).filter(owner::canFollow)
        : Optional.empty();
  }

  private long settled() {
    return Math.max(owner.lastEpoch(), newest == null ? Epochs.NONE : newest.epoch());
  }

  /** Whether all have answered in this round, or a majority did a while ago. */
  boolean heardEnough() {
    return heardEnough;
  }

  boolean heardMajority() {
    return majoritySince != Long.MAX_VALUE;
  }

  boolean heardMajoritySinceElection() {
    return isMajority(heardSinceElection);
  }

  boolean heardAny() {
    return heardUnconfirmed || !heard.isEmpty();
  }

  List<Node> unheard() {
    return serversBut(heard);
  }

  boolean isMajority(Set<String> names) {
    return !Quorum.blocked(serversBut(names).size(), owner.servers().size());
  }

  /** The newest manifest that a round has found. */
  @Nullable Manifest newest() {
    return newest;
  }

  Map<String, Manifest> heads() {
    return Collections.unmodifiableMap(heads);
  }

  /** The epoch of the newest notice that a round has found. */
  long noticed() {
    return noticed;
  }

  /** The newest epoch that a round has found a manifest or a notice of. */
  long lastKnown() {
    return Math.max(noticed, newest == null ? Epochs.NONE : newest.epoch());
  }

  /** Why the last call failed, after a colon; or nothing. */
  String lastFailure() {
    return lastFailure;
  }

  /** Takes an answer's epochs as found by a round. */
  void learn(StorageHighWatermark shown) {
    if (heardEnough && shown.noticed() > Math.max(noticed, owner.lastEpoch())) {
      // Earlier answers may be from before that epoch's manifest.
      newRound();
    }
    noticed = Math.max(noticed, shown.noticed());
    shown
        .manifest()
        .filter(manifest -> newest == null || manifest.epoch() > newest.epoch())
        .ifPresent(manifest -> newest = manifest);
    owner.onAnswer();
  }

  private List<Node> serversBut(Set<String> names) {
    return owner.servers().stream().filter(server -> !names.contains(server.name())).toList();
  }

  private void askAllBut(Set<String> names) {
    serversBut(names).stream().filter(server -> asking.add(server.name())).forEach(this::ask);
  }

  private void ask(Node server) {
    List<Set<String>> rounds = List.of(heard, heardSinceElection);
    Preparations ofThisRound = preparations;
    loop.when(
        read(server),
        shown -> {
          asking.remove(server.name());
          rounds.forEach(round -> round.add(server.name()));
          ofThisRound.note(server.name(), shown);
          learn(shown);
        },
        failure -> {
          lastFailure = ": " + failure.getMessage();
          loop.schedule(RETRY_MILLIS, () -> asking.remove(server.name()));
        });
  }

  private CompletableFuture<StorageHighWatermark> read(Node server) {
    long asked = loop.elapsedMillis();
    return storage
        .call(server, PublishProtocol.TIP, Empty.VALUE)
        .thenCompose(tip -> read(server, tip, asked));
  }

  /**
   * An unconfirmed server may hold the history from before a restore, so it is asked again. Only
   * its catalog is taken, since changing that may be what brings a majority back.
   */
  private CompletableFuture<StorageHighWatermark> read(
      Node server, PublishProtocol.Tip tip, long asked) {
    return verified(tip)
        .thenApply(
            shown -> {
              owner.onCatalog(server, shown);
              heads.remove(server.name());
              if (tip.unconfirmed()) {
                heardUnconfirmed = true;
                throw new IllegalStateException(server.name() + " has yet to hear from its peers");
              }
              shown.manifest().ifPresent(head -> heads.put(server.name(), head));
              lease.noteAnswer(server.name(), asked);
              return shown;
            });
  }

  /** Most servers show the same bytes, and a new leader decides nothing until it has read them. */
  private CompletableFuture<StorageHighWatermark> verified(PublishProtocol.Tip tip) {
    PublisherKeys keys = context.publisherKeys();
    if (lastVerified == null || !lastVerified.tip.equals(tip) || !lastVerified.keys.equals(keys)) {
      lastVerified =
          new Verified(tip, keys, loop.offload(() -> StorageHighWatermark.in(tip, keys)));
    }
    return lastVerified.shown;
  }
}
