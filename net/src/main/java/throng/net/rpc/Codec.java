package throng.net.rpc;

import io.netty.buffer.ByteBuf;

/** Turns a message into bytes and back. Reading throws a runtime exception on any other bytes. */
public interface Codec<T> {
  /** A longer message is left to a {@link Coder}. This much CBOR takes about a millisecond. */
  int LARGE_BYTES = 64 << 10;

  void write(T message, ByteBuf out);

  /** Writes a message, or gives up and says so if it is large. One that is only copied never is. */
  default boolean writeUnlessLarge(T message, ByteBuf out) {
    write(message, out);
    return true;
  }

  default boolean isLarge(ByteBuf in) {
    return false;
  }

  /** Reads a message that fills {@code in}, keeping no reference to the buffer. */
  T read(ByteBuf in);

  /**
   * CBOR, for a record, which must not change once it is handed over. Unknown fields are skipped,
   * so that nodes can be upgraded one by one.
   */
  static <T> Codec<T> cbor(Class<T> type) {
    return new CborCodec<>(type);
  }
}
