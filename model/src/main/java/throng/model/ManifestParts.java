package throng.model;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain ManifestPart parts} that one manifest has. Versions before 5 have none.
 *
 * <pre>
 * number of parts | for each, by rising tag: tag | length | value
 * </pre>
 *
 * In a run of epochs, a part that is as in the epoch before has its length 0 and no value.
 */
public final class ManifestParts {
  public static final ManifestParts NONE = new ManifestParts(new Object[0]);

  /** By tag, up to the highest that it has. A gateway holds many thousands of these. */
  private final @Nullable Object[] values;

  private ManifestParts(@Nullable Object[] values) {
    this.values = values;
  }

  public <T> Optional<T> get(ManifestPart<T> part) {
    return Optional.ofNullable(part.type().cast(tagged(part.tag())));
  }

  public <T> ManifestParts with(ManifestPart<T> part, T value) {
    @Nullable Object[] more = Arrays.copyOf(values, Math.max(values.length, part.tag() + 1));
    more[part.tag()] = value;
    return new ManifestParts(more);
  }

  /** Whether it has the same value as another of every part but these. */
  public boolean agreesBesides(List<ManifestPart<?>> ignored, ManifestParts other) {
    for (int tag = 0; tag < Math.max(values.length, other.values.length); tag++) {
      if (!Objects.equals(tagged(tag), other.tagged(tag))
          && !ignored.contains(ManifestPart.tagged(tag))) {
        return false;
      }
    }
    return true;
  }

  /** Leaves out each value that a reader has from {@code before}. */
  public void write(Output out, ManifestParts before) {
    int parts = 0;
    for (Object value : values) {
      parts += value == null ? 0 : 1;
    }
    out.unsigned(parts);
    for (int tag = 0; tag < values.length; tag++) {
      Object value = values[tag];
      if (value != null) {
        out.unsigned(tag)
            .bytes(
                value.equals(before.tagged(tag)) ? new byte[0] : bytes(ManifestPart.tagged(tag)));
      }
    }
  }

  private <T> byte[] bytes(ManifestPart<T> part) {
    Output out = new Output();
    part.writer().accept(get(part).orElseThrow(), out);
    return out.toByteArray();
  }

  /** Values that were left out share their memory with {@code before}. */
  public static ManifestParts read(Input in, ManifestParts before) {
    @Nullable Object[] values = new Object[ManifestPart.TAG_LIMIT];
    int last = 0;
    for (int left = in.length(); left > 0; left--) {
      int tag = in.count();
      if (tag <= last) {
        throw FormatException.corrupt("a manifest's parts are out of order");
      }
      last = tag;
      ManifestPart<?> part = ManifestPart.tagged(tag);
      Input body = in.part();
      Object value = body.remaining() == 0 ? before.tagged(tag) : part.reader().apply(body);
      if (value == null || body.remaining() != 0) {
        throw FormatException.corrupt("a manifest's " + part + " has the wrong length");
      }
      values[tag] = value;
    }
    return new ManifestParts(Arrays.copyOf(values, last == 0 ? 0 : last + 1));
  }

  private @Nullable Object tagged(int tag) {
    return tag < values.length ? values[tag] : null;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ManifestParts parts && Arrays.equals(values, parts.values);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(values);
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }
}
