package throng.ledger.ratis;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import throng.ledger.log.EntryChunks;
import throng.ledger.log.LogPosition;
import throng.ledger.log.MemberConfiguration;

/** What a member asks of its own Ratis server. A future fails if the reply is not a success. */
final class LocalRaftClient {
  private static final long SNAPSHOT_MILLIS = 60_000;

  /** The leader takes no entries while it hands over. */
  private static final long HAND_OVER_MILLIS = 1_000;

  private final RaftServer server;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private CompletableFuture<?> snapshot = CompletableFuture.completedFuture(null);

  LocalRaftClient(RaftServer server) {
    this.server = server;
  }

  /** Queues an entry's chunks in a row, so only one thread may call it. */
  CompletableFuture<?> append(byte[] entry) throws IOException {
    List<ByteString> chunks = EntryChunks.cut(calls.incrementAndGet(), entry);
    CompletableFuture<RaftClientReply> last = write(chunks.get(0));
    for (int i = 1; i < chunks.size() && !last.isCompletedExceptionally(); i++) {
      last = write(chunks.get(i));
    }
    return last.thenCompose(
        reply ->
            reply.getMessage().getContent().equals(LedgerStateMachine.APPLIED.getContent())
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new IOException("part of the entry was lost")));
  }

  private CompletableFuture<RaftClientReply> write(ByteString chunk) throws IOException {
    return successOf(
        server.submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(RaftMember.GROUP)
                .setCallId(calls.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(chunk))
                .build()));
  }

  /**
   * Starts a snapshot unless one is under way. The {@link LedgerStateMachine} reports any failure.
   */
  void takeSnapshot() {
    if (snapshot.isDone()) {
      snapshot =
          server.snapshotManagementAsync(
              SnapshotManagementRequest.newCreate(
                  client,
                  server.getId(),
                  RaftMember.GROUP,
                  calls.incrementAndGet(),
                  SNAPSHOT_MILLIS));
    }
  }

  LogPosition applied() throws IOException {
    return LogPosition.of(
        server.getDivision(RaftMember.GROUP).getStateMachine().getLastAppliedTermIndex());
  }

  CompletableFuture<?> change(MemberConfiguration configuration) throws IOException {
    SetConfigurationRequest.Arguments members =
        SetConfigurationRequest.Arguments.newBuilder()
            .setServersInNewConf(configuration.peers(RaftPeerRole.FOLLOWER))
            .setListenersInNewConf(configuration.peers(RaftPeerRole.LISTENER))
            .build();
    return successOf(
        server.setConfigurationAsync(
            new SetConfigurationRequest(
                client, server.getId(), RaftMember.GROUP, calls.incrementAndGet(), members)));
  }

  CompletableFuture<?> handOver(String successor) throws IOException {
    return transfer(RaftPeerId.valueOf(successor));
  }

  /** Leaves the lead to an ordinary election. */
  CompletableFuture<?> stepDown() throws IOException {
    return transfer(null);
  }

  private CompletableFuture<?> transfer(@Nullable RaftPeerId successor) throws IOException {
    return successOf(
        server.transferLeadershipAsync(
            new TransferLeadershipRequest(
                client,
                server.getId(),
                RaftMember.GROUP,
                calls.incrementAndGet(),
                successor,
                HAND_OVER_MILLIS)));
  }

  private static CompletableFuture<RaftClientReply> successOf(
      CompletableFuture<RaftClientReply> call) {
    return call.thenCompose(
        reply ->
            reply.isSuccess()
                ? CompletableFuture.completedFuture(reply)
                : CompletableFuture.failedFuture(reply.getException()));
  }
}
