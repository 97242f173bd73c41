package throng.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.net.rpc.Codec;

/** A codec of variable-length integers, for calls that are too frequent or too long for CBOR. */
public record VarintCodec<T>(BiConsumer<T, Output> writer, Function<Input, T> reader)
    implements Codec<T> {
  static final VarintCodec<byte[]> BYTES =
      new VarintCodec<>((bytes, out) -> out.bytes(bytes), Input::bytes);

  @Override
  public void write(T message, ByteBuf out) {
    Output bytes = new Output();
    writer.accept(message, bytes);
    out.writeBytes(bytes.toByteArray());
  }

  @Override
  public T read(ByteBuf in) {
    Input bytes = new Input(ByteBufUtil.getBytes(in));
    T message = reader.apply(bytes);
    if (bytes.remaining() != 0) {
      throw FormatException.corrupt("a message has bytes after its end");
    }
    return message;
  }

  void put(T message, Output out) {
    writer.accept(message, out);
  }

  T get(Input in) {
    return reader.apply(in);
  }

  void putNullable(@Nullable T message, Output out) {
    out.unsigned(message == null ? 0 : 1);
    if (message != null) {
      put(message, out);
    }
  }

  @Nullable T getNullable(Input in) {
    return in.upTo(1) == 0 ? null : get(in);
  }

  /** Lists of up to {@code limit} of these. */
  VarintCodec<List<T>> list(int limit) {
    return new VarintCodec<>(
        (items, out) -> {
          out.unsigned(items.size());
          items.forEach(item -> put(item, out));
        },
        in -> {
          List<T> items = new ArrayList<>();
          for (int left = in.upTo(limit); left > 0; left--) {
            items.add(get(in));
          }
          return items;
        });
  }
}
