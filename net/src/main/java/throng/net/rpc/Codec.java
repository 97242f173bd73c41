package throng.net.rpc;

import io.netty.buffer.ByteBuf;

/** Turns a message into bytes and back. Reading throws a runtime exception on any other bytes. */
public interface Codec<T> {
  void write(T message, ByteBuf out);

  /** Reads a message that fills {@code in}, keeping no reference to the buffer. */
  T read(ByteBuf in);

  /** CBOR, for a record. Unknown fields are skipped, so that nodes can be upgraded one by one. */
  static <T> Codec<T> cbor(Class<T> type) {
    return new CborCodec<>(type);
  }
}
