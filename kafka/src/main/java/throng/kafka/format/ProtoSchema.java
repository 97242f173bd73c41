package throng.kafka.format;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.MessageType;
import com.squareup.wire.schema.Schema;
import com.squareup.wire.schema.SchemaLoader;
import com.squareup.wire.schema.Type;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import okio.Buffer;
import okio.BufferedSource;
import okio.FileSystem;
import okio.ForwardingFileSystem;
import okio.Okio;
import okio.Source;
import org.jspecify.annotations.Nullable;

/**
 * A {@code .proto} file with all that it imports, and the message in it that records hold.
 *
 * @param indexed the file's messages, by the indexes that lead to each through those around it
 */
record ProtoSchema(Schema types, MessageType message, Map<List<Integer>, MessageType> indexed) {
  /**
   * Imports are found from the file's folder.
   *
   * @param name of the message, with or without its package; null for the only one that no other
   *     holds
   */
  static ProtoSchema load(Path file, @Nullable String name) throws IOException {
    Path real = file.toAbsolutePath().normalize();
    String folder = String.valueOf(real.getParent());
    SchemaLoader loader = new SchemaLoader(new Restating());
    loader.setLoadExhaustively(true);
    loader.setPermitPackageCycles(true);
    Schema types;
    try {
      loader.initRoots(
          List.of(Location.get(folder, real.getFileName().toString())),
          List.of(Location.get(folder)));
      types = loader.loadSchema();
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          file + " can't be read as a .proto file: " + e.getMessage(), e);
    }
    Map<List<Integer>, MessageType> indexed = new LinkedHashMap<>();
    loader.getSourcePathFiles().forEach(each -> index(each.getTypes(), List.of(), indexed));
    List<MessageType> all = List.copyOf(indexed.values());
    List<MessageType> found =
        all.stream()
            .filter(
                each ->
                    name == null
                        ? isOutermost(each, all)
                        : ("." + each.getType()).endsWith("." + name))
            .toList();
    if (found.size() != 1) {
      throw new IllegalArgumentException(
          "%s has the messages %s; name one in the property 'message'"
              .formatted(file, all.stream().map(MessageType::getType).toList()));
    }
    return new ProtoSchema(types, found.get(0), indexed);
  }

  /** Gives Wire each file, imported ones too, in a form that it parses. */
  private static final class Restating extends ForwardingFileSystem {
    Restating() {
      super(FileSystem.SYSTEM);
    }

    @Override
    public Source source(okio.Path file) throws IOException {
      try (BufferedSource in = Okio.buffer(super.source(file))) {
        return new Buffer().writeUtf8(ProtoText.forWire(in.readUtf8()));
      }
    }
  }

  private static void index(
      List<Type> types, List<Integer> around, Map<List<Integer>, MessageType> indexed) {
    int next = 0;
    for (MessageType message : Iterables.filter(types, MessageType.class)) {
      List<Integer> indexes = ImmutableList.<Integer>builder().addAll(around).add(next++).build();
      indexed.put(indexes, message);
      index(message.getNestedTypes(), indexes, indexed);
    }
  }

  private static boolean isOutermost(MessageType message, List<MessageType> all) {
    return all.stream()
        .filter(other -> !other.getType().equals(message.getType()))
        .flatMap(other -> other.getFieldsAndOneOfFields().stream())
        .map(field -> Objects.requireNonNull(field.getType()))
        .noneMatch(type -> message.getType().equals(type.isMap() ? type.getValueType() : type));
  }
}
