package throng.checker.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One direction of a relayed connection. It stops reading while it is cut or delayed or its reader
 * is slow, so it holds at most what one read brought.
 */
final class Pipe extends ChannelInboundHandlerAdapter {
  private static final int PIECES_A_SECOND = 20;

  private final Links links;
  private final Channel in;
  private final Channel out;
  private final String from;
  private final String to;
  private final Consumer<ByteBuf> onPassing;
  private final Queue<ByteBuf> held = new ArrayDeque<>();
  private boolean delaying;

  private Pipe(
      Links links, Channel in, Channel out, String from, String to, Consumer<ByteBuf> onPassing) {
    this.links = links;
    this.in = in;
    this.out = out;
    this.from = from;
    this.to = to;
    this.onPassing = onPassing;
  }

  /** Starts copying. Both channels are on one thread, which is this one. */
  static void attach(
      Links links, Channel in, Channel out, String from, String to, Consumer<ByteBuf> onPassing) {
    Pipe pipe = new Pipe(links, in, out, from, to, onPassing);
    links.pipes().add(pipe);
    in.pipeline().addLast(pipe);
    out.closeFuture().addListener(closed -> pipe.wake());
    in.config().setAutoRead(true);
  }

  String from() {
    return from;
  }

  void wake() {
    in.eventLoop().execute(this::pump);
  }

  void sever() {
    in.close();
    out.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    long delay = links.delayMillis(from, to);
    if (delay > 0 && held.isEmpty()) {
      delay(Duration.ofMillis(delay));
    }
    held.add((ByteBuf) bytes);
    pump();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    Pipe opposite = out.pipeline().get(Pipe.class);
    if (opposite != null) {
      opposite.wake();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    pump();
  }

  /** Resets are what killed nodes leave behind. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    in.close();
  }

  private void delay(Duration time) {
    delaying = true;
    in.eventLoop().schedule(this::endDelay, time.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Takes what may pass now. A thin link passes a little at a time, and so is never silent. */
  private ByteBuf next() {
    int limit = links.bytesPerSecond(from, to);
    if (limit == 0) {
      return held.remove();
    }
    int most = 1 + limit / PIECES_A_SECOND;
    ByteBuf piece =
        held.element().readableBytes() > most ? held.element().readBytes(most) : held.remove();
    delay(Duration.ofSeconds(piece.readableBytes()).dividedBy(limit));
    return piece;
  }

  private void endDelay() {
    delaying = false;
    pump();
  }

  private void pump() {
    if (!out.isActive()) {
      held.forEach(ByteBuf::release);
      held.clear();
      links.pipes().remove(this);
      return;
    }
    while (!held.isEmpty() && !delaying && !links.isCut(from, to)) {
      ByteBuf bytes = next();
      onPassing.accept(bytes);
      out.writeAndFlush(bytes);
    }
    in.config().setAutoRead(held.isEmpty() && out.isWritable());
    // A cut hides that the other end has gone, too.
    if (!in.isActive() && !delaying && !links.isCut(from, to)) {
      out.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }
}
