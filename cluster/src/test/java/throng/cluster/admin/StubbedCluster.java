package throng.cluster.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import throng.cluster.LocalCluster;
import throng.cluster.folder.ClusterSpec;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.OperatorChange;
import throng.model.Parameters;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.node.NodeServer;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.rpc.Empty;
import throng.net.tls.Credentials;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Current;
import throng.protocol.BackupProtocol;
import throng.protocol.RepairProtocol;
import throng.proxy.publishing.LedgerReconciler;

/** A cluster's folder, and nodes for it that only keep a catalog and say how they are. */
abstract class StubbedCluster {
  static final String NO_LEDGER = "the ledger is starting";

  @TempDir Path dir;
  private final List<NodeServer> servers = new ArrayList<>();
  private PrivateKey signingKey;
  LocalCluster cluster;
  volatile Catalog catalog;
  volatile boolean ledgerUp = true;
  volatile boolean awaitsReopen;
  volatile boolean drains = true;

  /** How the names begin of the nodes that are not ready for it. */
  volatile String failedDisk = "";

  volatile long firstFreeSlot;

  /** A note has the time of its version after this. */
  volatile long noteMillis;

  /** Sees each proposal before it is decided, and may refuse it. */
  volatile Consumer<Catalog> onProposal = proposal -> {};

  /** All of the history that storage has, if any. */
  volatile Manifest onlyManifest;

  final List<String> restoresEnded = new CopyOnWriteArrayList<>();
  final AtomicInteger timesLeaderWasAsked = new AtomicInteger();

  @BeforeEach
  void create() throws IOException {
    Parameters parameters = Parameters.defaults(ClusterSpec.HALVERN, ClockSource.FEED);
    cluster = LocalCluster.create(dir, ClusterSpec.of(parameters).withNodes(3, 4, 2));
    catalog = cluster.admin().knownCatalog();
    signingKey = Credentials.load(cluster.folder().node("proxy-1")).signingKey();
  }

  @AfterEach
  void close() {
    cluster.close();
    stop();
  }

  void stop() {
    servers.forEach(NodeServer::close);
    servers.clear();
  }

  void run(String... names) throws IOException {
    for (String name : names) {
      run(name, () -> catalog);
    }
  }

  void run(String name, Supplier<Catalog> shown) throws IOException {
    run(name, shown, () -> give(shown.get()), this::decide);
  }

  /** A node with its own answers to a read of the catalog, and to a proposal. */
  void run(
      String name,
      Supplier<Catalog> shown,
      Supplier<Current> read,
      Function<Catalog, Current> propose)
      throws IOException {
    servers.add(
        NodeServer.start(
            cluster.folder().node(name),
            (context, credentials, http) -> {
              context.router().answer(AdminProtocol.READ, request -> read.get());
              context.router().answer(AdminProtocol.PROPOSE, propose);
              context
                  .router()
                  .onCaller(
                      AdminProtocol.NOTE,
                      (caller, note) ->
                          completedFuture(
                              decide(
                                  shown
                                      .get()
                                      .withVersion(note.version())
                                      .with(
                                          CatalogPart.AUDIT,
                                          ImmutableList.<OperatorChange>builder()
                                              .addAll(shown.get().get(CatalogPart.AUDIT))
                                              .add(
                                                  OperatorChange.of(
                                                      noteMillis + note.version(),
                                                      caller.name(),
                                                      note.what()))
                                              .build()))));
              context.router().answer(AdminProtocol.REOPEN, fed -> fed);
              context
                  .router()
                  .answer(
                      BackupProtocol.HOLDING,
                      any -> new BackupProtocol.Holding(false, true, List.of()));
              context
                  .router()
                  .answer(
                      BackupProtocol.END,
                      none -> {
                        restoresEnded.add(name);
                        return none;
                      });
              context.router().answer(BackupProtocol.HEAD, this::restore);
              context.router().answer(BackupProtocol.TIP, request -> tipOf(shown.get()));
              context
                  .router()
                  .answer(RepairProtocol.MANIFESTS, any -> List.of(onlyManifest.encode()));
              return new Stub(name, shown);
            }));
    // A caller that was refused does not dial again for 50 ms. No real node starts so quickly.
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(60));
  }

  private BackupProtocol.Tip tipOf(Catalog shown) {
    Signed signed = Signed.sign(shown.encode(), signingKey);
    Signed head = onlyManifest == null ? null : Signed.sign(onlyManifest.encode(), signingKey);
    return new BackupProtocol.Tip(head, signed, shown.version(), true);
  }

  private Empty restore(BackupProtocol.Head head) {
    Signed given = head.catalog();
    if (given != null) {
      catalog = Catalog.decode(given.content());
    }
    return Empty.VALUE;
  }

  Current decide(Catalog proposal) {
    onProposal.accept(proposal);
    Current decided = give(proposal);
    catalog = proposal;
    return decided;
  }

  private Current give(Catalog shown) {
    if (!ledgerUp) {
      throw new CallException(CallException.Code.UNAVAILABLE, NO_LEDGER);
    }
    return new Current(shown, firstFreeSlot);
  }

  private final class Stub implements Service {
    private final String name;
    private final Supplier<Catalog> shown;

    Stub(String name, Supplier<Catalog> shown) {
      this.name = name;
      this.shown = shown;
    }

    @Override
    public NodeStatus status() {
      boolean leader = name.equals("proxy-1");
      if (leader) {
        timesLeaderWasAsked.incrementAndGet();
      }
      List<String> problems = ledgerUp ? List.of() : List.of(NO_LEDGER);
      if (awaitsReopen && name.startsWith("proxy")) {
        problems = List.of(LedgerReconciler.REOPEN);
      }
      return new NodeStatus(
          ledgerUp && (failedDisk.isEmpty() || !name.startsWith(failedDisk)),
          leader,
          Epochs.NONE,
          shown.get().version(),
          drains,
          problems,
          List.of());
    }

    @Override
    public void close() {}
  }
}
