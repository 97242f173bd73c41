package throng.net.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.model.Role;
import throng.net.CallException;
import throng.net.CallException.Code;

/**
 * What a link carries inside TLS, and its limits. Numbers are big-endian.
 *
 * <pre>
 * length of the rest (4 bytes) | kind (1) | method or failure code (1) | call id (4) | body
 * </pre>
 */
public final class Frames {
  /** The most calls that may be unanswered on one link. */
  public static final int MAX_CALLS = 4096;

  public static final byte CALL = 0;
  static final byte REPLY = 1;
  static final byte FAILURE = 2;

  /** Asks for an {@link #ALIVE}. */
  static final byte PING = 3;

  /** From the server: its first frame, its answer to a ping, and progress on a long frame. */
  static final byte ALIVE = 4;

  static final int KIND_AT = 4;
  static final int CODE_AT = 5;
  static final int ID_AT = 6;
  static final int HEADER = 10;

  private static final List<Code> CODES = List.of(Code.values());
  private static final int MIB = 1 << 20;
  private static final int MAX_MESSAGE = 2000;

  /** UTF-8 has at most three bytes for a {@code char}. */
  static final int MAX_FAILURE_BYTES = 3 * MAX_MESSAGE;

  private Frames() {}

  /** The longest body that one role may send to another. */
  public static int maxBody(Role from, Role to) {
    if (from == Role.PROXY && to == Role.PROXY) {
      return 64 * MIB;
    }
    return from == Role.FEED ? 4 * MIB : 16 * MIB;
  }

  /** The most bytes that may wait, on either side, to be sent or answered on one link. */
  static long maxPending(Role from, Role to) {
    return 2L * maxBody(from, to);
  }

  /** Throws {@code INVALID} if a body is too long to send. */
  public static void checkLength(int length, Role from, Role to) {
    if (length > maxBody(from, to)) {
      throw new CallException(
          Code.INVALID,
          "a message from %s to %s has %d bytes, and the limit is %d"
              .formatted(from, to, length, maxBody(from, to)));
    }
  }

  static ByteBuf signal(byte kind) {
    return encode(kind, 0, 0, out -> {});
  }

  /** A server's first frame, with its {@link Greeting}. */
  static ByteBuf greeting(byte[] json) {
    return encode(ALIVE, 0, 0, out -> out.writeBytes(json));
  }

  static ByteBuf failure(int id, CallException failure) {
    String message = Ascii.truncate(String.valueOf(failure.getMessage()), MAX_MESSAGE, "...");
    return encode(
        FAILURE, CODES.indexOf(failure.code()), id, out -> out.writeCharSequence(message, UTF_8));
  }

  static CallException readFailure(int code, ByteBuf body) {
    return new CallException(
        code < CODES.size() ? CODES.get(code) : Code.INTERNAL,
        // The peer may be untrusted, and its words end up in logs and on terminals.
        CharMatcher.javaIsoControl().replaceFrom(body.toString(UTF_8), ' '));
  }

  /** A call or a reply, if it is within the limit between two roles. */
  static ByteBuf message(byte kind, int code, int id, Consumer<ByteBuf> body, Role from, Role to) {
    return encode(
        kind,
        code,
        id,
        out -> {
          body.accept(out);
          checkLength(out.readableBytes() - HEADER, from, to);
        });
  }

  /** As {@link #message}, or null if the message is for a {@link Coder} to encode. */
  static <T> @Nullable ByteBuf smallMessage(
      byte kind, int code, int id, Codec<T> codec, T message, Role from, Role to) {
    boolean[] small = new boolean[1];
    ByteBuf frame =
        message(kind, code, id, out -> small[0] = codec.writeUnlessLarge(message, out), from, to);
    if (small[0]) {
      return frame;
    }
    frame.release();
    return null;
  }

  private static ByteBuf encode(byte kind, int code, int id, Consumer<ByteBuf> body) {
    ByteBuf frame = ByteBufAllocator.DEFAULT.ioBuffer();
    try {
      body.accept(frame.writeInt(0).writeByte(kind).writeByte(code).writeInt(id));
      return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
    } catch (RuntimeException e) {
      frame.release();
      throw e;
    }
  }
}
