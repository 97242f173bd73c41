package throng.net.rpc;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import throng.model.Catalog;
import throng.model.FormatException;

/** See {@link Codec#cbor}. */
final class CborCodec<T> implements Codec<T> {
  private static final ObjectMapper MAPPER =
      CBORMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .addModule(
              new SimpleModule()
                  .addSerializer(Catalog.class, new StdDelegatingSerializer(new ToBytes()))
                  .addDeserializer(Catalog.class, new StdDelegatingDeserializer<>(new ToCatalog())))
          .build();

  private final Class<T> type;

  /** Made at its first use, since most processes read few kinds of message. */
  private final Supplier<ObjectReader> reader;

  CborCodec(Class<T> type) {
    this.type = type;
    reader = Suppliers.memoize(() -> MAPPER.readerFor(type));
  }

  /** A catalog travels as it is stored, so that no reader can skip a field and hand the rest on. */
  private static final class ToBytes extends StdConverter<Catalog, byte[]> {
    @Override
    public byte[] convert(Catalog catalog) {
      return catalog.encode();
    }
  }

  private static final class ToCatalog extends StdConverter<byte[], Catalog> {
    @Override
    public Catalog convert(byte[] bytes) {
      return Catalog.decode(bytes);
    }
  }

  /** Fails once it has been given a large message's bytes. */
  private static final class SmallOutput extends ByteBufOutputStream {
    boolean overflowed;

    SmallOutput(ByteBuf out) {
      super(out);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      overflowed |= writtenBytes() + length > LARGE_BYTES;
      if (overflowed) {
        throw new IOException("the message is large");
      }
      super.write(bytes, from, length);
    }
  }

  @Override
  public void write(T message, ByteBuf out) {
    try {
      out.writeBytes(MAPPER.writeValueAsBytes(message));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean writeUnlessLarge(T message, ByteBuf out) {
    SmallOutput small = new SmallOutput(out);
    try {
      MAPPER.writeValue((OutputStream) small, message);
    } catch (IOException e) {
      if (!small.overflowed) {
        throw new UncheckedIOException(e);
      }
    }
    return !small.overflowed;
  }

  @Override
  public boolean isLarge(ByteBuf in) {
    return in.readableBytes() > LARGE_BYTES;
  }

  @Override
  public T read(ByteBuf in) {
    try {
      byte[] bytes = ByteBufUtil.getBytes(in, in.readerIndex(), in.readableBytes(), false);
      T message = reader.get().readValue(bytes);
      if (message != null) {
        return message;
      }
    } catch (IOException | FormatException e) {
      // The parser's message may quote the bytes, which must not reach a log.
      if (Throwables.getRootCause(e) instanceof FormatException cause && !cause.isCorrupt()) {
        throw cause;
      }
    }
    throw FormatException.corrupt("not a " + type.getSimpleName());
  }
}
