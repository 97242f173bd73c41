package throng.ledger.ratis;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSet;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.ledger.Ledger;
import throng.ledger.gate.Absentees;
import throng.ledger.log.EntryApplier;
import throng.ledger.log.MemberConfiguration;
import throng.ledger.ratis.FaultLatch.Fault;
import throng.ledger.ratis.FaultLatch.Remedy;
import throng.model.Node;
import throng.model.Role;
import throng.net.Settings;
import throng.net.tls.Credentials;

/**
 * The ledger on embedded Apache Ratis. One thread runs a {@link RaftMember}, and after any fault
 * checks the folder and starts another, through the gate like any other start.
 */
public final class RatisLedger implements Ledger {
  /** Where a test can hold the ledger's thread back, as a busy core would. */
  static final String WAKE = "RatisLedger.wake";

  private static final Logger LOG = LoggerFactory.getLogger(RatisLedger.class);
  private static final Duration TICK = Duration.ofMillis(100);

  /** The pause after a run that failed before it ever followed a leader. */
  private static final Duration RETRY = Duration.ofSeconds(1);

  private static final Duration CLOSE_LIMIT = Duration.ofSeconds(20);

  private final Settings settings;
  private final LedgerFiles folder;
  private final MemberClient peers;
  private final Absentees absentees;
  private final Founders founders;
  private final EntryApplier applier;
  private final AppendForwarder forwarder;
  private final MembershipReconciler membership;
  private final VoterReach reach;
  private final Thread keeper = new Thread(this::keep, "ledger");
  private final CountDownLatch closing = new CountDownLatch(1);
  private final AtomicReference<RaftMember.@Nullable Leader> toReplace = new AtomicReference<>();
  private volatile @Nullable RaftMember member;
  private volatile List<String> problems = sentence(RaftMember.STARTING);

  private RatisLedger(Settings settings, Credentials credentials, Path folder, Replica replica)
      throws IOException {
    this.settings = settings;
    this.applier = new EntryApplier(replica);
    this.peers = new MemberClient(settings, credentials);
    this.absentees = new Absentees(peers::isRevoked, Ticker.systemTicker());
    this.founders =
        new Founders(
            settings.name(),
            MemberConfiguration.of(settings.catalog().nodes(Role.PROXY)),
            peers::isRevoked);
    this.folder = new LedgerFiles(folder);
    this.forwarder = new AppendForwarder(settings.name(), this::member, peers);
    this.membership = new MembershipReconciler(settings.name(), peers);
    this.reach = new VoterReach(settings.name());
  }

  /**
   * Starts a member in the background; {@link #problems} says how it is getting on.
   *
   * @param folder for the ledger alone
   * @param replica in its initial state, of which this call takes a snapshot
   * @throws IOException if the folder cannot be made
   */
  public static RatisLedger start(
      Settings settings, Credentials credentials, Path folder, Replica replica) throws IOException {
    if (settings.catalog().node(settings.name()).filter(n -> n.role() == Role.PROXY).isEmpty()) {
      throw new IllegalArgumentException(settings.name() + " is not a proxy in its own catalog");
    }
    RatisLedger ledger = new RatisLedger(settings, credentials, folder, replica);
    ledger.keeper.setDaemon(true);
    ledger.keeper.start();
    return ledger;
  }

  /**
   * Gives an operator's word that a majority of the voters has lost its disks for good. Unless it
   * finds a leader, the member in this folder, running now or started later, then restarts the
   * ledger from the newest log among any majority that answers, empty disks included. Committed
   * entries may be lost, and every replica is told so by {@link Replica#recovered}.
   *
   * @param without the {@link Absentees} that it is not to wait for
   */
  public static void recover(Path folder, String... without) throws IOException {
    LedgerFiles.askForRecovery(folder, ImmutableSet.copyOf(without));
  }

  @Override
  public CompletableFuture<Void> append(byte[] entry) {
    return forwarder.append(entry);
  }

  @Override
  public CompletableFuture<Void> confirm() {
    try {
      RaftMember running = member().orElseThrow(() -> new IOException("the ledger has stopped"));
      return peers.confirm(running.requests().applied().term(), running.configuration());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public boolean leading() {
    return member().filter(RaftMember::leading).isPresent();
  }

  @Override
  public Optional<String> leader() {
    return member().flatMap(RaftMember::leader).map(RaftMember.Leader::name);
  }

  @Override
  public List<String> problems() {
    return problems;
  }

  @Override
  public CompletableFuture<Optional<String>> scrub() {
    return CompletableFuture.supplyAsync(
        () -> {
          RaftMember running = member;
          try {
            // A member that is not running checks its files as it starts.
            return running == null ? Optional.empty() : running.scrub();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Override
  public void members(List<Node> proxies) {
    membership.want(proxies);
    hearOf(proxies);
  }

  @Override
  public void hearOf(List<Node> proxies) {
    MemberConfiguration named = MemberConfiguration.of(proxies);
    peers.learn(named);
    founders.hearOf(named);
    absentees.expect(named.everyone().keySet());
  }

  @Override
  public Set<String> voters() {
    return membership.voters(member().map(RaftMember::configuration));
  }

  @Override
  public Set<String> unreachableVoters() {
    return reach.unreachable();
  }

  @Override
  public void standAside() {
    membership.standAside();
  }

  @Override
  public void takeOverFrom(String leader) {
    member()
        .flatMap(RaftMember::leader)
        .filter(known -> known.name().equals(leader))
        .ifPresent(toReplace::set);
  }

  private void takeOverIfAsked(RaftMember running) throws IOException {
    RaftMember.Leader leader = toReplace.getAndSet(null);
    // A candidate that can't win goes on raising the term, and keeps the others from electing.
    if (leader != null
        && reach.reachesMost(running.configuration())
        && running.standAgainst(leader)) {
      LOG.info(
          "{} calls an election, since most voters find {} slow or gone",
          settings.name(),
          leader.name());
    }
  }

  private Optional<RaftMember> member() {
    return Optional.ofNullable(member);
  }

  private void keep() {
    Duration pause = Duration.ZERO;
    while (!closedWithin(pause)) {
      Fault fault = runOnce();
      if (fault == null) {
        return;
      }
      pause = problems.isEmpty() ? Duration.ZERO : RETRY;
      report(Optional.of("has stopped: " + fault.reason()));
      if (fault.remedy() == Remedy.HALT) {
        return;
      }
    }
  }

  /** Returns why the member stopped, or null if the ledger was closed. */
  private @Nullable Fault runOnce() {
    try {
      folder.prepare();
      if (folder.isEmpty()) {
        applier.forget();
      }
      Fault fault;
      try (RaftMember started =
          new RaftMember(
              settings, folder, peers, absentees, founders, applier, forwarder::submit)) {
        fault = run(started);
      }
      if (fault != null && fault.remedy() == Remedy.FORGET) {
        folder.setAside(fault.reason());
      }
      return fault;
    } catch (IOException | RuntimeException e) {
      LOG.debug("The ledger's member failed", e);
      return new Fault(FaultLatch.describe("cannot run", e), Remedy.RESTART);
    }
  }

  private @Nullable Fault run(RaftMember started) throws IOException {
    started.start();
    member = started;
    try {
      do {
        Fault fault = started.fault();
        if (fault != null) {
          return fault;
        }
        if (folder.isEmpty()) {
          return new Fault("its files were deleted", Remedy.RESTART);
        }
        report(started.tend());
        takeOverIfAsked(started);
        membership.tend(started);
        reach.tend(started);
      } while (awaitTick(started));
      return null;
    } catch (IOException | RuntimeException e) {
      // A fault that closed the log meanwhile is the better explanation.
      Fault fault = started.fault();
      if (fault == null) {
        throw e;
      }
      return fault;
    } finally {
      member = null;
    }
  }

  /** Returns false once the ledger is closed. */
  private boolean awaitTick(RaftMember running) {
    Stopwatch slept = Stopwatch.createStarted();
    boolean closed = closedWithin(TICK);
    CodeInjectionForTesting.execute(WAKE, settings.name(), null);
    running.woke(slept.elapsed().minus(TICK));
    return !closed;
  }

  private void report(Optional<String> problem) {
    List<String> now = problem.map(RatisLedger::sentence).orElse(List.of());
    if (!now.equals(problems)) {
      LOG.info("{}: {}", settings.name(), now.isEmpty() ? "the ledger is up" : now.get(0));
    }
    problems = now;
  }

  private static List<String> sentence(String problem) {
    return List.of("the ledger " + problem);
  }

  private boolean closedWithin(Duration time) {
    return Uninterruptibles.awaitUninterruptibly(closing, time);
  }

  @Override
  public void close() {
    closing.countDown();
    forwarder.close();
    Uninterruptibles.joinUninterruptibly(keeper, CLOSE_LIMIT);
    problems = sentence("is closed");
    peers.close();
  }
}
