package throng.gateway.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import throng.gateway.RequestPipeline;
import throng.gateway.question.Problem;

/**
 * What a watch sends for one epoch.
 *
 * @param text as it goes on the wire
 * @param states what the client holds after it, which the next epoch's are compared with
 */
@SuppressWarnings("ArrayRecordComponent")
record WatchEvent(long epoch, byte[] text, ClientStates states) {
  /** A comment, which keeps a quiet connection open. */
  static final byte[] KEEP_ALIVE = ":\n\n".getBytes(UTF_8);

  /** Sends nothing, for a client that has had an epoch's event. */
  static WatchEvent had(long epoch, ClientStates states) {
    return new WatchEvent(epoch, KEEP_ALIVE, states);
  }

  /**
   * With no answer, it only tells the client how far the watch has come. Some clients keep an id
   * only from an event that has a data field, so it has an empty one. That has no colon and the
   * event has a name, so that neither a reader of "data:" lines nor {@code onmessage} sees it.
   */
  static byte[] text(Instant id, byte @Nullable [] json) {
    return json == null
        ? ("id: " + id + "\nevent: unchanged\ndata\n\n").getBytes(UTF_8)
        : withData("id: " + id, json);
  }

  /** The last event of a stream that can't go on. */
  static byte[] error(Problem problem) {
    return withData("event: error", RequestPipeline.details(problem).body());
  }

  private static byte[] withData(String firstLine, byte[] json) {
    return Bytes.concat((firstLine + "\ndata: ").getBytes(UTF_8), json, "\n\n".getBytes(UTF_8));
  }
}
