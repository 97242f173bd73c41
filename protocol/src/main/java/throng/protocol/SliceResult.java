package throng.protocol;

import java.util.List;

/**
 * A server's answer about one {@link Slice}.
 *
 * @param slice the part of the question that {@code value} covers: the epochs whose blocks the
 *     server holds, and those that it knows to be gaps. It may be empty.
 */
public record SliceResult<R>(Slice slice, R value) {
  /** One answer for each slice of a call. */
  static <R> VarintCodec<List<SliceResult<R>>> wire(VarintCodec<R> values) {
    return new VarintCodec<SliceResult<R>>(
            (held, out) -> {
              Slice.WIRE.put(held.slice, out);
              values.put(held.value, out);
            },
            in -> new SliceResult<>(Slice.WIRE.get(in), values.get(in)))
        .list(ReadProtocol.MAX_SLICES);
  }
}
