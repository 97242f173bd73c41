package throng.net.rpc;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;
import java.util.regex.Pattern;
import throng.net.loop.NettyLoop;
import throng.net.tls.Identity;

/** One end of a connection: mutual TLS, then {@link Frames}. It lives on the loop. */
public abstract class Link extends ByteToMessageDecoder {
  public static final String REFUSED =
      "it refuses this folder's certificate, which is revoked, expired or another cluster's";

  /** How BoringSSL and the JDK word the other end's refusal. Its reason does not travel. */
  private static final Pattern CERTIFICATE_ALERT =
      Pattern.compile("(?i)alert.*(certificate|unknown_ca)");

  /** Long enough for two JVMs that are both starting on a crowded machine. */
  static final long HANDSHAKE_MILLIS = 20_000;

  /** Room for so much of a frame is made before it comes, and counts as buffered. */
  private static final int MOST_ROOM_AHEAD = 1 << 20;

  /** A read that ends a frame may bring so much of the next. */
  private static final int NEXT_FRAME_BYTES = 16 << 10;

  final NettyLoop loop;

  private final Channel channel;
  private final SslContext tls;
  private int maxBody;
  private long heardMillis;
  private long unsentBytes;
  private int partialBytes;
  private long unwantedBytes;
  private boolean flushQueued;
  private boolean closed;

  Link(NettyLoop loop, Channel channel, SslContext tls) {
    this.loop = loop;
    this.channel = channel;
    this.tls = tls;
    heardMillis = loop.runningMillis();
  }

  /** Called when the peer has shown a good certificate; returns the longest body it may send. */
  abstract int onPeer(Identity peer);

  /** Judges a frame by its header. The body of one that is not wanted is never buffered. */
  boolean wants(byte kind, int id, long length) {
    return true;
  }

  /** The body is valid only until this returns. */
  abstract void onFrame(byte kind, int code, int id, ByteBuf body);

  /** Called when some of a frame has arrived, and more is to come. */
  abstract void onPartialFrame();

  /** Called with each change of {@link #bufferedBytes}, even after the link has closed. */
  void onBuffered(long change) {}

  abstract void onClosed(String reason);

  /** Starts the handshake, on a channel that is connected. */
  final void attach() {
    SslHandler handler = tls.newHandler(channel.alloc());
    handler.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
    // A peer that does not read must not keep its queue alive by delaying the close.
    handler.setCloseNotifyFlushTimeoutMillis(1);
    channel.pipeline().addLast(this).addFirst(handler);
  }

  final boolean isClosed() {
    return closed;
  }

  final long silentMillis() {
    return loop.runningMillis() - heardMillis;
  }

  final long unsentBytes() {
    return unsentBytes;
  }

  /** What is unsent, and the room that an unfinished frame has. */
  final long bufferedBytes() {
    return unsentBytes + partialBytes;
  }

  /** Takes over a frame. Those sent in one turn of the loop share TLS records and system calls. */
  final void send(ByteBuf frame) {
    int length = frame.readableBytes();
    channel.write(frame).addListener(sent -> addUnsent(-length));
    addUnsent(length);
    if (!flushQueued) {
      flushQueued = true;
      loop.execute(
          () -> {
            flushQueued = false;
            channel.flush();
          });
    }
  }

  final void close(String reason) {
    if (!closed) {
      closed = true;
      channel.close();
      onClosed(reason);
    }
  }

  public static String describe(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    String text = requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
    return CERTIFICATE_ALERT.matcher(text).find() ? REFUSED : text;
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    heardMillis = loop.runningMillis();
    if (closed) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (unwantedBytes > 0) {
      discard(in);
      return;
    }
    if (in.readableBytes() < Frames.HEADER) {
      return;
    }
    int start = in.readerIndex();
    long length = in.getUnsignedInt(start) + Integer.BYTES - Frames.HEADER;
    if (length < 0 || length > maxBody) {
      close("a frame's length is out of range");
    } else if (!wants(
        in.getByte(start + Frames.KIND_AT), in.getInt(start + Frames.ID_AT), length)) {
      setPartial(0);
      unwantedBytes = Frames.HEADER + length;
      discard(in);
    } else if (in.readableBytes() < Frames.HEADER + length) {
      onPartialFrame();
      makeRoom(in, Frames.HEADER + (int) length);
    } else {
      setPartial(0);
      onFrame(
          in.getByte(start + Frames.KIND_AT),
          in.getUnsignedByte(start + Frames.CODE_AT),
          in.getInt(start + Frames.ID_AT),
          in.skipBytes(Frames.HEADER).readSlice((int) length));
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess()) {
        Identity.ofPeer(context.pipeline().get(SslHandler.class).engine().getSession())
            .ifPresentOrElse(peer -> maxBody = onPeer(peer), () -> close("no certificate"));
      } else {
        close("TLS failed: " + describe(handshake.cause()));
      }
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) throws Exception {
    close("the connection closed");
    setPartial(0);
    super.channelInactive(context);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof Error) {
      loop.bug(failure);
    }
    close(describe(failure));
  }

  /** A buffer that grew as its frame came would copy every byte twice more. */
  private void makeRoom(ByteBuf in, int frameBytes) {
    int room = Math.max(in.readableBytes(), Math.min(frameBytes, MOST_ROOM_AHEAD));
    setPartial(room);
    if (!closed) {
      in.ensureWritable(room - in.readableBytes() + NEXT_FRAME_BYTES, false);
    }
  }

  private void discard(ByteBuf in) {
    int bytes = (int) Math.min(unwantedBytes, in.readableBytes());
    in.skipBytes(bytes);
    unwantedBytes -= bytes;
  }

  private void addUnsent(int change) {
    unsentBytes += change;
    onBuffered(change);
  }

  private void setPartial(int bytes) {
    int change = bytes - partialBytes;
    partialBytes = bytes;
    onBuffered(change);
  }
}
