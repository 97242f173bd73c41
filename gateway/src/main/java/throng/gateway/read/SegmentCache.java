package throng.gateway.read;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.gateway.read.SegmentFiles.SegmentId;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.Segment;
import throng.model.Node;
import throng.model.Placement;
import throng.net.node.NodeContext;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.SliceResult;

/**
 * Fetches copies of the segments that are asked about. A segment never changes and is about a
 * megabyte, so fetching it costs as much as a few calls for counts, and saves all later ones. It is
 * only a cache, and no question waits for a fetch. {@code journal/old-hours.md} has the
 * measurements.
 */
final class SegmentCache {
  /** While there is room. One stray question fetches nothing. */
  private static final int QUESTIONS_TO_FETCH = 2;

  /** So many that fetching adds little, even if no segment is used before it is pushed out. */
  private static final int QUESTIONS_TO_REPLACE = 16;

  private static final int MAX_TALLIES = 4096;

  /** Looking in vain asks every server, as when an hour has yet to be compacted. */
  private static final long RETRY_MILLIS = 10_000;

  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(1000, 10_000);

  private final NodeContext context;

  private final ManifestFollower follower;
  private final CopyDisk disk;
  private final SegmentFiles files;
  private final Cache<SegmentId, Integer> questions =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_TALLIES).build();
  private boolean fetching;

  SegmentCache(NodeContext context, ManifestFollower follower) {
    this.context = context;

    this.follower = follower;
    disk = new CopyDisk(context.loop());
    files = new SegmentFiles(disk, context.data().resolve("segments"), SegmentFiles.MAX_BYTES);
    follower.onManifest(manifest -> files.dropBefore(spans().span(manifest.expiredBefore())));
    follower.onNewHistory(() -> files.dropBefore(Long.MAX_VALUE));
  }

  /** The segment that a question needs, if it is here. If not, it may be for a later one. */
  @Nullable Segment find(Slice slice, ReferenceFrame frame) {
    if (disk.isStalled()) {
      return null;
    }
    SegmentId key = keyOf(slice);
    Segment segment = files.find(key);
    if (segment == null
        && key.span() < spans().span(follower.range().newest())
        && questions.asMap().merge(key, 1, Integer::sum)
            >= (files.isFull() ? QUESTIONS_TO_REPLACE : QUESTIONS_TO_FETCH)
        && !fetching) {
      fetch(key, frame);
    }
    return segment;
  }

  /** Lets go of a copy that could not be read. */
  void drop(Slice slice) {
    files.drop(keyOf(slice));
  }

  CopyDisk disk() {
    return disk;
  }

  int size() {
    return files.size();
  }

  private void fetch(SegmentId key, ReferenceFrame frame) {
    fetching = true;
    questions.invalidate(key);
    List<Slice> whole = List.of(Slice.whole(spans(), key.partition(), key.span()));
    List<SliceResult<byte[]>> found = new ArrayList<>();
    int history = follower.history();
    context
        .loop()
        .when(
            follower
                .replicas()
                .gather(
                    whole, TIMEOUTS, (server, slices) -> read(server, slices, frame), found::add)
                .thenCompose(done -> files.add(key, frame, found.get(0).value()))
                .thenRun(
                    () -> {
                      if (history != follower.history()) {
                        files.drop(key);
                      }
                    }),
            done -> fetching = false,
            failure -> context.loop().schedule(RETRY_MILLIS, () -> fetching = false));
  }

  /** Checks the answer before the search sees it, so that a damaged one sends the search on. */
  private CompletableFuture<List<SliceResult<byte[]>>> read(
      Node server, List<Slice> slices, ReferenceFrame frame) {
    return context
        .network()
        .call(
            server,
            ReadProtocol.SEGMENTS,
            follower.anchored(slices, slices),
            TIMEOUTS.deadlineMillis())
        .thenCompose(answers -> context.loop().offload(() -> verified(answers, frame)));
  }

  private static List<SliceResult<byte[]>> verified(
      List<SliceResult<byte[]>> answers, ReferenceFrame frame) {
    for (SliceResult<byte[]> answer : answers) {
      Slice slice = answer.slice();
      if (!slice.isEmpty()) {
        if (slice.epochs().cardinality() < frame.epochsPerSpan()) {
          throw new IllegalStateException("the server vouches for only a part of the segment");
        }
        Segment.of(frame, answer.value()).require(slice.span(), slice.partition()).verify();
      }
    }
    return answers;
  }

  private Placement spans() {
    return follower.replicas().placement();
  }

  private static SegmentId keyOf(Slice slice) {
    return new SegmentId(slice.span(), slice.partition());
  }
}
