package throng.ledger.ratis;

import com.google.common.base.Equivalence;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import throng.ledger.gate.Absentees;
import throng.ledger.gate.MemberStatus;
import throng.ledger.gate.MemberStatus.State;
import throng.ledger.gate.StartGate;
import throng.ledger.log.EntryApplier;
import throng.ledger.log.LogPosition;
import throng.ledger.log.MemberConfiguration;
import throng.model.Node;
import throng.net.Settings;

/** One run of a Ratis server, from its start gate to its first fault. */
final class RaftMember implements Closeable {
  /** One for all clusters: their certificates keep them apart. */
  static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.fromString("00000000-0000-0000-0000-000000000001"));

  static final String STARTING = "is starting";

  /** In calls of {@link #tend}, of which there are ten a second. */
  private static final int WRITE_STALL_TICKS = 100;

  /** An epoch waits for about three syncs in turn, so slower ones make it late. */
  private static final int SLOW_WRITE_TICKS = 4;

  private static final int APPLY_STALL_TICKS = 600;

  /** Well within the least time that a starting member waits at its gate. */
  private static final int INTRODUCTION_TICKS = 3;

  /** A leader, and the term in which this member knows it as such. */
  record Leader(String name, long term) {}

  /** Ratis's configuration never changes, but is replaced. */
  private record Members(RaftConfiguration source, MemberConfiguration configuration) {}

  private final String name;
  private final LedgerFiles folder;
  private final MemberClient peers;
  private final Absentees absentees;
  private final Founders founders;
  private final MemberConfiguration founded;
  private final FaultLatch faults = new FaultLatch();
  private final StartGate gate = new StartGate();
  private final FollowerProgress progress = new FollowerProgress();
  private final ElectionTimeout timeout = new ElectionTimeout();
  private final GateOpener opener;
  private final RaftCallFilter filter;
  private final LedgerStateMachine machine;
  private final GatedTransport transport;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final LocalRaftClient requests;
  private final IndexStallDetector writing = new IndexStallDetector(WRITE_STALL_TICKS);
  private final IndexStallDetector overtaken = new IndexStallDetector(SLOW_WRITE_TICKS);
  private final IndexStallDetector applying = new IndexStallDetector(APPLY_STALL_TICKS);
  private volatile boolean following;
  private volatile @Nullable Members members;
  private boolean markedAtGate;
  private int leaderlessTicks;

  /** Entries that other members forward go to {@code submit}. Call {@link #start} next. */
  RaftMember(
      Settings settings,
      LedgerFiles folder,
      MemberClient peers,
      Absentees absentees,
      Founders founders,
      EntryApplier applier,
      Function<byte[], CompletableFuture<?>> submit)
      throws IOException {
    this.name = settings.name();
    this.folder = folder;
    this.peers = peers;
    this.absentees = absentees;
    this.founders = founders;
    VoterReplacer replacer = new VoterReplacer(founders, this::log, faults);
    this.opener = new GateOpener(gate, folder, peers, absentees, replacer, faults, this::status);
    this.machine = new LedgerStateMachine(applier, folder, faults);
    this.filter = new RaftCallFilter(gate, folder, peers, faults, progress, timeout);
    this.transport =
        new GatedTransport(
            peers, MemberService.of(this::answer, this::meet, this::copy, submit), filter, faults);
    this.founded = founders.get();
    Node self = settings.catalog().node(name).orElseThrow();
    String host = settings.listen().isEmpty() ? self.host() : settings.listen();
    this.server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(name))
            .setGroup(
                RaftGroup.valueOf(
                    GROUP,
                    Iterables.concat(
                        founded.peers(RaftPeerRole.FOLLOWER),
                        founded.peers(RaftPeerRole.LISTENER))))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(
                RatisSettings.properties(
                    folder.raft(), HostAndPort.fromParts(host, self.ledgerPort())))
            .setParameters(GatedTransportType.offering(transport))
            .setStateMachine(machine)
            .build();
    this.division = server.getDivision(GROUP);
    this.requests = new LocalRaftClient(server);
  }

  void start() throws IOException {
    server.start();
    ElectionTimeout.ignorePauses(server);
  }

  /** The end of a member's log, which may be in its snapshot. */
  static LogPosition lastOf(RaftServer.Division division) {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return Comparators.max(
        LogPosition.of(division.getRaftLog().getLastEntryTermIndex()),
        snapshot == null ? LogPosition.NONE : LogPosition.of(snapshot.getTermIndex()));
  }

  /** Notes how long the ledger's thread has had to wait for a core. */
  void woke(Duration late) {
    Duration before = timeout.longest();
    timeout.woke(late);
    if (!timeout.longest().equals(before)) {
      timeout.applyTo(division.properties());
    }
  }

  /** Blocks to ask for a pre-vote in no term, and says whether the refusal came. */
  boolean reaches(String voter) {
    try {
      transport.send(
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(call(name, voter))
              .setPreVote(true)
              .setCandidateTerm(-1)
              .build());
      return true;
    } catch (IOException | StatusRuntimeException e) {
      return false;
    }
  }

  private static RaftRpcRequestProto.Builder call(String from, String to) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RaftPeerId.valueOf(from).toByteString())
        .setReplyId(RaftPeerId.valueOf(to).toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP));
  }

  /** Does what is due, which may block, and says why the member is not following a leader. */
  Optional<String> tend() throws IOException {
    // Before the gate opens, since the leader's first call may already be the promotion.
    if (division.getInfo().isListener()) {
      ListenerPromotionFix.stopTimer(division);
    }
    if (lastOf(division).equals(LogPosition.NONE) && !founders.get().equals(founded)) {
      faults.stop("takes its members from a newer catalog", FaultLatch.Remedy.RESTART);
      return Optional.of(STARTING);
    }
    boolean recoveryAsked = folder.recoveryAsked();
    if (!gate.isOpen()) {
      markedAtGate = recoveryAsked;
      Optional<String> waiting = opener.knock();
      if (waiting.isPresent()) {
        return waiting;
      }
    }
    transport.tend();

    if (machine.wantsSnapshot()) {
      requests.takeSnapshot();
    }
    Optional<String> problem = problem();
    following = problem.isEmpty();
    if (following) {
      absentees.clear();
    }
    watch(problem);
    if (problem.filter(FollowerProgress.NO_LEADER::equals).isPresent()
        && leaderlessTicks++ % INTRODUCTION_TICKS == 0) {
      // The others may have lost their disks, and have settings from before this member was added.
      peers.learn(configuration());
      peers.introduce();
    }
    if (recoveryAsked && following) {
      folder.recoveryDone();
    } else if (recoveryAsked && !markedAtGate) {
      faults.stop("returns to its gate to recover", FaultLatch.Remedy.RESTART);
    }
    return problem;
  }

  /**
   * Whether this member leads, and enough others to commit have long had an entry on their disks
   * that it has not. Ratis commits nothing before the leader's own sync. Call it once a tick.
   */
  boolean slowerThanItsFollowers() {
    long flushed = division.getRaftLog().getFlushIndex();
    DivisionInfo info = division.getInfo();
    long[] theirs = info.getFollowerMatchIndices();
    return overtaken.tooLong(
        theirs != null
            && Arrays.stream(theirs).anyMatch(end -> end > flushed)
            && mostVotersPass(flushed, followers(info), theirs, configuration()),
        flushed);
  }

  private static List<String> followers(DivisionInfo info) {
    return info.getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
        .map(follower -> follower.getId().getId().toStringUtf8())
        .toList();
  }

  /** Ratis gives the followers' names and their logs' ends in one order, listeners among them. */
  static boolean mostVotersPass(
      long index, List<String> followers, long[] ends, MemberConfiguration members) {
    return followers.size() == ends.length
        && members.hasMajorityIn(
            IntStream.range(0, ends.length)
                .filter(i -> ends[i] > index)
                .mapToObj(followers::get)
                .collect(Collectors.toSet()));
  }

  /** Ends a run that Ratis would keep going to no purpose. */
  private void watch(Optional<String> problem) {
    RaftLog log = division.getRaftLog();
    DivisionInfo info = division.getInfo();
    long flushed = log.getFlushIndex();
    if (writing.tooLong(info.isLeader() && flushed < log.getNextIndex() - 1, flushed)) {
      // Its heartbeats would keep it in the lead, though it can commit nothing.
      faults.stop("its disk has stopped answering", FaultLatch.Remedy.RESTART);
    }
    boolean behind = problem.filter(FollowerProgress.BEHIND::equals).isPresent();
    if (applying.tooLong(behind, machine.applied().index())) {
      faults.stop("makes no progress behind the leader", FaultLatch.Remedy.RESTART);
    }
    if (problem.isEmpty()
        && !info.isListener()
        && division.getRaftConf().getPeer(server.getId(), RaftPeerRole.LISTENER) != null
        && !configuration().votes(name)) {
      // Ratis can turn a listener into a voter, but becomes a listener only as it starts.
      faults.stop("takes up its role as a listener", FaultLatch.Remedy.RESTART);
    }
  }

  private Optional<String> problem() {
    if (leading()) {
      progress.leading();
      return Optional.empty();
    }
    Optional<String> problem = progress.problem(machine.applied());

    if (problem.isPresent() && !status().roster().everyone().containsKey(name)) {
      return Optional.of("is not a member: the leader adds the proxies that the catalog names");
    }
    return problem;
  }

  /** Blocks to read the files back, and ends this run if they are damaged and it can be spared. */
  Optional<String> scrub() throws IOException {
    Optional<String> damage = new LedgerScrub(folder, division).damage();
    if (damage.isPresent() && othersCanCommit()) {
      faults.stop(damage.get(), FaultLatch.Remedy.RESTART);
    }
    return damage;
  }

  private boolean othersCanCommit() {
    return configuration()
        .hasMajorityIn(
            peers.askAll(0).stream()
                .filter(other -> other.state().current())
                .map(MemberStatus::name)
                .collect(Collectors.toSet()));
  }

  /** Why this run must end; null while it can go on. */
  FaultLatch.@Nullable Fault fault() {
    if (!division.getInfo().isAlive()) {
      faults.stop("was closed by Ratis", FaultLatch.Remedy.RESTART);
    }
    return faults.first();
  }

  boolean leading() {
    DivisionInfo info = division.getInfo();
    return faults.first() == null && info.isLeader() && info.isLeaderReady();
  }

  Optional<Leader> leader() {
    DivisionInfo info = division.getInfo();
    return Optional.ofNullable(info.getLeaderId())
        .map(leader -> new Leader(leader.toString(), info.getCurrentTerm()));
  }

  /**
   * Becomes a candidate, as if its leader had handed over, and says whether it did. There is no
   * pre-vote, which would fail while the leader's heartbeats come.
   */
  boolean standAgainst(Leader leader) throws IOException {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    if (last == null || !leader().equals(Optional.of(leader))) {
      return false;
    }
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(call(leader.name(), name))
            .setLeaderLastEntry(last.toProto())
            .build();
    return server.startLeaderElection(request).getServerReply().getSuccess();
  }

  MemberConfiguration configuration() {
    RaftConfiguration now = division.getRaftConf();
    Members known = members;
    if (known == null || !Equivalence.identity().equivalent(known.source, now)) {
      known = new Members(now, MemberConfiguration.of(now));
      members = known;
    }
    return known.configuration;
  }

  private RaftLog log() {
    return division.getRaftLog();
  }

  LocalRaftClient requests() {
    return requests;
  }

  private CompletableFuture<MemberStatus> answer(long term) {
    try {
      return CompletableFuture.completedFuture(
          filter.answer(term, this::status, division.getRaftLog()));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void meet(MemberConfiguration caller) {
    if (!gate.isOpen()) {
      peers.learn(caller);
      absentees.calledBy(caller.everyone().keySet());
    }
  }

  private CompletableFuture<byte[]> copy() {
    if (lastOf(division).before(status().last())) {
      return CompletableFuture.failedFuture(new IOException("its log ends below its floor"));
    }
    try {
      return CompletableFuture.completedFuture(folder.copy());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private MemberStatus status() {
    // The role is read before the log: what a leader has counted on is then in `last`.
    long term = division.getInfo().getCurrentTerm();
    boolean leader = division.getInfo().isLeader() && division.getInfo().getCurrentTerm() == term;
    LogPosition last = lastOf(division);
    State state;
    if (gate.isOpen()) {
      state = leader ? State.LEADING : following ? State.FOLLOWING : State.OPEN;
    } else if (folder.recoveryAsked()) {
      state = State.MARKED;
    } else if (term > 0 || !last.equals(LogPosition.NONE)) {
      state = State.GATED;
    } else {
      state = folder.hasSetAside() ? State.DAMAGED : State.BLANK;
    }
    long promised = Math.max(Math.max(term, last.term()), gate.promisedTerm());
    // A leader that has promised a later term does not speak for that term.
    State claimed = state == State.LEADING && promised > term ? State.OPEN : state;
    StartGate.Floor floor = gate.floor();
    StartGate.Floor end =
        floor != null && last.before(floor.last())
            ? floor
            : new StartGate.Floor(last, configuration());
    return new MemberStatus(
        name, claimed, promised, end.last(), end.roster(), folder.givenUp(), carriedInto(term));
  }

  /** The last entry of a generation before a term's, found by bisection. */
  private LogPosition carriedInto(long term) {
    long generation = LogPosition.generationOf(term);
    RaftLog log = division.getRaftLog();
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    LogPosition covered = LogPosition.of(snapshot == null ? null : snapshot.getTermIndex());
    LogPosition found = covered.generation() < generation ? covered : LogPosition.NONE;
    long low = Math.max(0, log.getStartIndex());
    for (long high = generation == 0 ? 0 : log.getNextIndex(); low < high; ) {
      long middle = (low + high) >>> 1;
      LogPosition at = LogPosition.of(log.getTermIndex(middle));
      if (at.generation() < generation) {
        found = Comparators.max(found, at);
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return found;
  }

  @Override
  public void close() throws IOException {
    faults.stop("is closed", FaultLatch.Remedy.HALT);
    server.close();
  }
}
