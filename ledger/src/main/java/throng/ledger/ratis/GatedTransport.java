package throng.ledger.ratis;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.util.Daemon;
import org.jspecify.annotations.Nullable;

/** Ratis's gRPC transport, with the gate across it in both directions, and routes. */
final class GatedTransport implements ServerFactory, RaftServerRpc {
  private final GrpcFactory factory;
  private final MemberClient peers;
  private final RaftCallFilter filter;
  private final FaultLatch faults;
  private final Map<RaftPeerId, LogReplicator> replicators = new ConcurrentHashMap<>();
  private final ElectionDeadline election = new ElectionDeadline(Ticker.systemTicker());
  private volatile @Nullable GrpcServicesImpl grpc;

  GatedTransport(
      MemberClient peers,
      ServerServiceDefinition peerService,
      RaftCallFilter filter,
      FaultLatch faults) {
    Parameters parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(parameters, peers.tls());
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (server, types) ->
            server
                .addService(peerService)
                .intercept(peers.callerInterceptor())
                .keepAliveTime(1, TimeUnit.MINUTES));
    this.factory = new GrpcFactory(parameters);
    this.peers = peers;
    this.filter = filter;
    this.faults = faults;
  }

  GrpcServicesImpl grpc() {
    return Objects.requireNonNull(grpc);
  }

  boolean isRevoked(RaftPeerId peer) {
    return peers.isRevoked(peer.toString());
  }

  /** Replaces connections that are silent, or whose certificates are out of date. */
  void tend() {
    if (peers.dropIfOutdated()) {
      peers.names().stream().map(RaftPeerId::valueOf).forEach(this::redial);
    }
    replicators.values().stream()
        .filter(LogReplicator::isRunning)
        .forEach(LogReplicator::redialIfSilent);
  }

  /**
   * Replaces the connections to a peer. After an outage, TCP and gRPC would each back off for up to
   * two minutes before they noticed that it is over.
   */
  void redial(RaftPeerId peer) {
    // The new connection is in place at once, but closing the old one can block for seconds.
    Runnable replace = () -> grpc().getProxies().resetProxy(peer);
    Daemon.newBuilder().setName("ledger-redial").setRunnable(replace).build().start();
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    grpc = (GrpcServicesImpl) factory.newRaftServerRpc(filter.around(server));
    return this;
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    LogReplicator replicator = new LogReplicator(division, leader, follower, faults);
    replicators.put(follower.getId(), replicator);
    return replicator;
  }

  /** The log names members by their own addresses; only the dialling follows routes. */
  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {
    grpc().addRaftPeers(added.stream().map(peers::routed).toList());
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    // A candidate votes for itself, so its own gate must admit it too.
    if (!filter.admits(request)) {
      return filter.refuse(request);
    }
    if (request.getPreVote()) {
      return send(request);
    }
    election.asking(request.getCandidateTerm());
    RequestVoteReplyProto reply = send(request);
    return election.isOpen(request.getCandidateTerm()) ? reply : filter.refuse(request);
  }

  RequestVoteReplyProto send(RequestVoteRequestProto request) throws IOException {
    if (isRevoked(RaftPeerId.valueOf(request.getServerRequest().getReplyId()))) {
      return filter.refuse(request);
    }
    try {
      return grpc().requestVote(request);
    } catch (StatusRuntimeException e) {
      if (MemberClient.blamesConnection(e.getStatus().getCode())
          || e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
        redial(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
      }
      throw e;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return grpc().startLeaderElection(request);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    return grpc().appendEntries(request);
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    return grpc().installSnapshot(request);
  }

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {
    grpc().handleException(peer, failure, reconnect);
  }

  @Override
  public RpcType getRpcType() {
    return new GatedTransportType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return grpc().getInetSocketAddress();
  }

  @Override
  public void start() throws IOException {
    grpc().start();
  }

  @Override
  public void close() throws IOException {
    grpc().close();
  }
}
