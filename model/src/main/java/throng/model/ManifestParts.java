package throng.model;

import com.google.common.collect.ImmutableMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The {@linkplain ManifestPart parts} that one manifest has. Versions before 5 have none.
 *
 * <pre>
 * number of parts | for each, by rising tag: tag | length | value
 * </pre>
 *
 * In a run of epochs, a part that is as in the epoch before has its length 0 and no value.
 */
public record ManifestParts(Map<ManifestPart<?>, Object> values) {
  public static final ManifestParts NONE = new ManifestParts(Map.of());

  public ManifestParts {
    values = ImmutableMap.copyOf(values);
  }

  public <T> Optional<T> get(ManifestPart<T> part) {
    return Optional.ofNullable(values.get(part)).map(part.type()::cast);
  }

  public <T> ManifestParts with(ManifestPart<T> part, T value) {
    return new ManifestParts(
        ImmutableMap.<ManifestPart<?>, Object>builder()
            .putAll(values)
            .put(part, value)
            .buildKeepingLast());
  }

  /** Leaves out each value that a reader has from {@code before}. */
  public void write(Output out, ManifestParts before) {
    List<ManifestPart<?>> parts =
        values.keySet().stream().sorted(Comparator.comparingInt(ManifestPart::tag)).toList();
    out.unsigned(parts.size());
    for (ManifestPart<?> part : parts) {
      out.unsigned(part.tag())
          .bytes(get(part).equals(before.get(part)) ? new byte[0] : bytes(part));
    }
  }

  private <T> byte[] bytes(ManifestPart<T> part) {
    Output out = new Output();
    part.writer().accept(get(part).orElseThrow(), out);
    return out.toByteArray();
  }

  /** Values that were left out share their memory with {@code before}. */
  public static ManifestParts read(Input in, ManifestParts before) {
    Map<ManifestPart<?>, Object> values = new HashMap<>();
    int last = 0;
    for (int left = in.length(); left > 0; left--) {
      int tag = in.count();
      if (tag <= last) {
        throw FormatException.corrupt("a manifest's parts are out of order");
      }
      last = tag;
      ManifestPart<?> part = ManifestPart.tagged(tag);
      Input body = new Input(in.bytes());
      Object value = body.remaining() == 0 ? before.values.get(part) : part.reader().apply(body);
      if (value == null || body.remaining() != 0) {
        throw FormatException.corrupt("a manifest's " + part + " has the wrong length");
      }
      values.put(part, value);
    }
    return new ManifestParts(values);
  }
}
