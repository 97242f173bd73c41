package throng.net.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.io.IOException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A response whose head goes out before its JSON is ready. A space follows each second, so that the
 * client's read timeout can tell a server that is cut off from one that is at work.
 */
final class EarlyAnswer {
  private final Channel channel;
  private final boolean keepAlive;
  private final Runnable abort;
  private @Nullable Future<?> spaces;
  private int status;

  EarlyAnswer(Channel channel, boolean keepAlive, Runnable abort) {
    this.channel = channel;
    this.keepAlive = keepAlive;
    this.abort = abort;
  }

  /** It must be asked for, since some clients' timeouts end when the head has come. */
  static boolean isPreferredBy(Request request) {
    return request.headers().containsValue("Prefer", "heartbeat", true);
  }

  void begin(Response head) {
    status = head.status();
    channel.writeAndFlush(HttpMessages.head(head, keepAlive, true));
    spaces = channel.eventLoop().scheduleWithFixedDelay(this::sendSpace, 1, 1, SECONDS);
  }

  boolean hasBegun() {
    return spaces != null;
  }

  /** A failure can no longer have its status, so it breaks the connection. */
  ChannelFuture end(Response whole, boolean hasRoom) {
    if (spaces != null) {
      spaces.cancel(false);
    }
    if (hasRoom && whole.status() == status) {
      return channel.writeAndFlush(
          new DefaultLastHttpContent(Unpooled.wrappedBuffer(whole.body())));
    }
    abort.run();
    return channel.newFailedFuture(new IOException("the answer is not as its head said"));
  }

  private void sendSpace() {
    channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[] {' '})));
  }
}
