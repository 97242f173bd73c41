package throng.net.rpc;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import throng.model.FormatException;

/** See {@link Codec#cbor}. */
record CborCodec<T>(Class<T> type) implements Codec<T> {
  private static final ObjectMapper MAPPER =
      CBORMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .build();

  @Override
  public void write(T message, ByteBuf out) {
    try {
      out.writeBytes(MAPPER.writeValueAsBytes(message));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public T read(ByteBuf in) {
    try {
      T message = MAPPER.readValue(ByteBufUtil.getBytes(in), type);
      if (message != null) {
        return message;
      }
    } catch (IOException e) {
      // The parser's message may quote the bytes, which must not reach a log.
    }
    throw FormatException.corrupt("not a " + type.getSimpleName());
  }
}
