package throng.ledger.ratis;

import com.google.common.net.HostAndPort;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.RaftServerConfigKeys.Write;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** How Ratis is set up, wherever its default does not suit. */
public final class RatisSettings {
  /**
   * A follower stands for election after a silence between these two, or an {@link
   * ElectionTimeout}.
   */
  static final Duration ELECTION_MIN = Duration.ofMillis(400);

  static final Duration ELECTION_MAX = Duration.ofMillis(800);

  /**
   * The most that one call carries to a follower, and so the limit on one Raft entry. A heartbeat
   * may have to wait behind it.
   */
  static final SizeInBytes BATCH = SizeInBytes.valueOf(2 << 20);

  public static final SizeInBytes SEGMENT = SizeInBytes.valueOf(8 << 20);

  /** Entries that outlive their snapshot, to spare a follower that is only just behind. */
  private static final int ENTRIES_KEPT = 16;

  /** Held here because the JDK forgets the level of a logger that nobody holds. */
  private static final Logger GRPC_LOG = Logger.getLogger("org.apache.ratis.thirdparty.io.grpc");

  static {
    // gRPC bypasses SLF4J, and reports every failed connection.
    GRPC_LOG.setLevel(Level.OFF);
    // Ratis would end the process when it cannot bind its port.
    ExitUtils.disableSystemExit();
    // Its private copy of Netty would start two threads for each core.
    System.getProperties()
        .putIfAbsent("org.apache.ratis.thirdparty.io.netty.eventLoopThreads", "2");
  }

  private RatisSettings() {}

  static RaftProperties properties(Path storage, HostAndPort listen) {
    RaftProperties p =
        new RaftProperties() {
          /** Ratis would keep the path as text, and split it at each comma. */
          @Override
          public List<File> getFiles(String name, List<File> otherwise) {
            return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                ? List.of(storage.toFile())
                : super.getFiles(name, otherwise);
          }
        };
    RaftConfigKeys.Rpc.setType(p, new GatedTransportType());
    GrpcConfigKeys.Server.setHost(p, listen.getHost());
    GrpcConfigKeys.Server.setPort(p, listen.getPort());

    // A new leader then needs no TLS handshake: it uses the connections that won it the votes.
    GrpcConfigKeys.Server.setHeartbeatChannel(p, false);
    Rpc.setTimeoutMin(p, time(ELECTION_MIN));
    Rpc.setTimeoutMax(p, time(ELECTION_MAX));
    LeaderElection.setLeaderStepDownWaitTime(p, TimeDuration.ONE_SECOND);
    RaftServerConfigKeys.setStagingTimeout(p, time(Duration.ofSeconds(10)));
    // By default a leader backs off for seconds from a follower that was away. Each try builds a
    // new
    // connection, which a new leader can ill afford for the one that has just died.
    Log.Appender.setRetryPolicy(p, "1ms,2,200ms," + Integer.MAX_VALUE);

    Log.Appender.setBufferByteLimit(p, BATCH);
    Log.Appender.setSnapshotChunkSizeMax(p, BATCH);
    Log.setWriteBufferSize(p, SizeInBytes.valueOf(BATCH.getSize() + (1 << 20)));
    Write.setByteLimit(p, SizeInBytes.valueOf(AppendForwarder.MAX_PENDING_BYTES));
    // Composed appends reach the log on another thread, outside the gate's lock.
    Log.setAppendEntriesComposeEnabled(p, false);

    Log.setSegmentSizeMax(p, SEGMENT);
    Log.setSegmentCacheNumMax(p, 2);
    Log.setPurgeGap(p, 1);
    Log.setPurgeUptoSnapshotIndex(p, true);
    Log.setPurgePreservationLogNum(p, ENTRIES_KEPT);
    Snapshot.setCreationGap(p, 1);
    return p;
  }

  static TimeDuration time(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
