package throng.net.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.CompletableFuture;

/**
 * Writes a streamed body a piece at a time. Netty copies what it is given, so a large event would
 * otherwise be held once for each of its readers.
 *
 * @param progress is told of each piece that the client has taken
 */
record ChannelSink(Channel channel, Runnable progress, Runnable aborter) implements BodySink {
  private static final int PIECE_BYTES = 16 << 10;

  @Override
  public CompletableFuture<Void> write(byte[] bytes) {
    CompletableFuture<Void> written = new CompletableFuture<>();
    write(bytes, 0, written);
    return written;
  }

  private void write(byte[] bytes, int from, CompletableFuture<Void> written) {
    int length = Math.min(PIECE_BYTES, bytes.length - from);
    channel
        .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, from, length)))
        .addListener(
            sent -> {
              if (!sent.isSuccess()) {
                written.completeExceptionally(sent.cause());
                return;
              }
              progress.run();
              if (from + length == bytes.length) {
                written.complete(null);
              } else {
                channel.eventLoop().execute(() -> write(bytes, from + length, written));
              }
            });
  }

  @Override
  public void end() {
    channel
        .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
        .addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void abort() {
    aborter.run();
  }

  @Override
  public CompletableFuture<Void> closed() {
    CompletableFuture<Void> closed = new CompletableFuture<>();
    channel.closeFuture().addListener(done -> closed.complete(null));
    return closed;
  }
}
