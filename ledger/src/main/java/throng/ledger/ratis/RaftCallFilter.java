package throng.ledger.ratis;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;
import throng.ledger.gate.MemberStatus;
import throng.ledger.gate.StartGate;
import throng.ledger.log.LogPosition;

/** Puts each Raft call that reaches a member to its {@link StartGate}, before Ratis sees it. */
final class RaftCallFilter {
  private static final Duration SETTLE_LIMIT = Duration.ofSeconds(10);

  private final StartGate gate;
  private final LedgerFiles folder;
  private final MemberClient peers;
  private final FaultLatch faults;
  private final FollowerProgress progress;
  private final ElectionTimeout timeout;

  /** The last term in which this member found that a leader's log contains its own. */
  private long endorsedTerm;

  private String endorsedLeader = "";

  RaftCallFilter(
      StartGate gate,
      LedgerFiles folder,
      MemberClient peers,
      FaultLatch faults,
      FollowerProgress progress,
      ElectionTimeout timeout) {
    this.timeout = timeout;
    this.gate = gate;
    this.folder = folder;
    this.peers = peers;
    this.faults = faults;
    this.progress = progress;
  }

  /** The server as its gRPC service should see it. The interface has some fifty methods. */
  RaftServer around(RaftServer server) {
    return Reflection.newProxy(
        RaftServer.class,
        (proxy, method, arguments) -> {
          Object first = arguments == null ? null : arguments[0];
          if (first instanceof AppendEntriesRequestProto request) {
            return append(server, request);
          } else if (first instanceof InstallSnapshotRequestProto request) {
            return install(server, request);
          } else if (first instanceof RequestVoteRequestProto request) {
            return vote(server, request);
          } else if (first instanceof StartLeaderElectionRequestProto request) {
            enter(server, request.getServerRequest());
          }
          try {
            return method.invoke(server, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  /**
   * Makes a promise and answers once the log is on the disk. An entry that a crash then took from
   * memory would leave the asker with a floor that nobody can reach.
   */
  MemberStatus answer(long term, Supplier<MemberStatus> self, RaftLog log) throws IOException {
    MemberStatus status = gate.promise(term, self);
    awaitFlush(log);
    return status;
  }

  boolean admits(RequestVoteRequestProto request) {
    // A pre-vote carries the term before the one that it asks about.
    long term = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    return gate.admitsCandidate(term, candidateLog(request));
  }

  /** A refusal that tells the candidate which term it must pass. */
  RequestVoteReplyProto refuse(RequestVoteRequestProto request) {
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(refusalOf(request.getServerRequest()))
        .setTerm(gate.promisedTerm())
        .build();
  }

  private RequestVoteReplyProto vote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    synchronized (gate) {
      RaftServer.Division division = enter(server, request.getServerRequest());
      if (!admits(request) || (request.getPreVote() && progress.heardWithin(timeout.shortest()))) {
        return refuse(request);
      }
      RequestVoteReplyProto reply = server.requestVote(request);
      if (reply.getServerReply().getSuccess()
          && !request.getPreVote()
          && candidateLog(request).generation() == RaftMember.lastOf(division).generation()) {
        endorsedTerm = request.getCandidateTerm();
        endorsedLeader = request.getServerRequest().getRequestorId().toStringUtf8();
      }
      // Ratis ignores a vote from an empty log, which the floor has already made up for.
      return reply.toBuilder().clearLastEntry().build();
    }
  }

  private CompletableFuture<AppendEntriesReplyProto> append(
      RaftServer server, AppendEntriesRequestProto request) throws IOException {
    synchronized (gate) {
      RaftServer.Division division = enter(server, request.getServerRequest());
      if (!gate.admitsLeader(request.getLeaderTerm())) {
        return CompletableFuture.completedFuture(
            AppendEntriesReplyProto.newBuilder()
                .setServerReply(refusalOf(request.getServerRequest()))
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(gate.promisedTerm())
                .setIsHearbeat(request.getEntriesCount() == 0)
                .build());
      }
      checkGeneration(division, request.getServerRequest(), request.getLeaderTerm());
      checkHistory(division, request);
      progress.heard(request);
      return server
          .appendEntriesAsync(request)
          .whenComplete(
              (reply, failure) -> {
                if (failure != null) {
                  faults.stop("cannot write its log", failure);
                }
              });
    }
  }

  /**
   * Ratis drops its queue of unwritten entries when a snapshot arrives, and loads the snapshot on
   * another thread. An append that overlaps either leaves a gap in the log, so both are awaited.
   */
  private InstallSnapshotReplyProto install(RaftServer server, InstallSnapshotRequestProto request)
      throws IOException {
    synchronized (gate) {
      RaftServer.Division division = enter(server, request.getServerRequest());
      if (!gate.admitsLeader(request.getLeaderTerm())) {
        throw new IOException("the leader's term is over");
      }
      checkGeneration(division, request.getServerRequest(), request.getLeaderTerm());
      awaitFlush(division.getRaftLog());
      try {
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        await(() -> division.getStateMachine().getLifeCycleState() != LifeCycle.State.PAUSED);
        return reply;
      } catch (IOException e) {
        folder.writeFailure().ifPresent(cause -> faults.stop("cannot write a snapshot", cause));
        throw e;
      }
    }
  }

  /** Ratis does not check whom a call was meant for, so a reused port would count twice. */
  private RaftServer.Division enter(RaftServer server, RaftRpcRequestProto request)
      throws IOException {
    if (!request.getReplyId().equals(server.getId().toByteString())) {
      throw new IOException("this is " + server.getId());
    }
    if (!gate.isOpen() || faults.first() != null) {
      throw new IOException(server.getId() + " is at its start gate");
    }
    return server.getDivision(RaftMember.GROUP);
  }

  /**
   * A log from before a recovery may hold committed entries that the new generation lacks. It is
   * known not to only if this member voted for the leader that carries it over, has all of it from
   * that leader, or is told by the leader that it carried as new a log over.
   */
  private void checkGeneration(RaftServer.Division division, RaftRpcRequestProto call, long term)
      throws IOException {
    LogPosition last = RaftMember.lastOf(division);
    if (last.equals(LogPosition.NONE)) {
      endorsedTerm = term;
      endorsedLeader = call.getRequestorId().toStringUtf8();
    }
    boolean endorsed =
        term == endorsedTerm && call.getRequestorId().toStringUtf8().equals(endorsedLeader);
    if (last.generation() < LogPosition.generationOf(term) && !endorsed) {
      String leader = call.getRequestorId().toStringUtf8();
      LogPosition carried = statusOf(leader, term).carried();
      if (carried.generation() != last.generation() || carried.before(last)) {
        throw forget("its log is from before a recovery");
      }
      endorsedTerm = term;
      endorsedLeader = leader;
    }
  }

  /** The others are asked too, since only they may know where the leader is. */
  private MemberStatus statusOf(String leader, long term) throws IOException {
    List<MemberStatus> answers = peers.askAll(0);
    answers.forEach(answer -> peers.learn(answer.roster()));
    return answers.stream()
        .filter(answer -> answer.name().equals(leader) && answer.term() == term)
        .findFirst()
        .orElseThrow(() -> new IOException(leader + " has yet to say which log it recovered"));
  }

  /**
   * Terms only rise along a log. So if the leader has a later term at an index that this member has
   * applied, its log went another way, when all disks were lost or restored.
   */
  private void checkHistory(RaftServer.Division division, AppendEntriesRequestProto request)
      throws IOException {
    LogPosition applied = LogPosition.of(division.getStateMachine().getLastAppliedTermIndex());
    boolean deposed = request.getLeaderTerm() < division.getInfo().getCurrentTerm();
    if (!deposed
        && Stream.concat(
                Stream.of(TermIndex.valueOf(request.getPreviousLog())),
                request.getEntriesList().stream().map(TermIndex::valueOf))
            .map(LogPosition::of)
            .anyMatch(at -> at.index() <= applied.index() && at.term() > applied.term())) {
      throw forget(FaultLatch.FOREIGN_LOG);
    }
  }

  private IOException forget(String reason) {
    faults.stop(reason, FaultLatch.Remedy.FORGET);
    return new IOException(reason);
  }

  private static LogPosition candidateLog(RequestVoteRequestProto request) {
    return LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry()));
  }

  private static RaftRpcReplyProto.Builder refusalOf(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .setCallId(request.getCallId());
  }

  private void awaitFlush(RaftLog log) throws IOException {
    long end = LogPosition.of(log.getLastEntryTermIndex()).index();
    await(() -> log.getFlushIndex() >= Math.min(end, log.getNextIndex() - 1));
  }

  private void await(BooleanSupplier settled) throws IOException {
    long deadline = System.nanoTime() + SETTLE_LIMIT.toNanos();
    while (!settled.getAsBoolean()) {
      if (faults.first() != null || System.nanoTime() - deadline > 0) {
        throw new IOException("the log did not settle");
      }
      try {
        Thread.sleep(1);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }
}
