package throng.kafka.format;

import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.MessageType;
import com.squareup.wire.schema.Schema;
import com.squareup.wire.schema.SchemaLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code .proto} file with all that it imports, and the message in it that records hold. */
record ProtoSchema(Schema types, MessageType message) {
  /**
   * Imports are found from the file's folder.
   *
   * @param name of the message, with or without its package; null for the only one that no other
   *     holds
   */
  static ProtoSchema load(Path file, @Nullable String name) throws IOException {
    Path real = file.toAbsolutePath().normalize();
    String folder = String.valueOf(real.getParent());
    SchemaLoader loader = new SchemaLoader(real.getFileSystem());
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
    List<MessageType> all =
        loader.getSourcePathFiles().stream()
            .flatMap(each -> each.typesAndNestedTypes().stream())
            .filter(MessageType.class::isInstance)
            .map(MessageType.class::cast)
            .toList();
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
    return new ProtoSchema(types, found.get(0));
  }

  private static boolean isOutermost(MessageType message, List<MessageType> all) {
    return all.stream()
        .filter(other -> !other.getType().equals(message.getType()))
        .flatMap(other -> other.getFieldsAndOneOfFields().stream())
        .noneMatch(field -> message.getType().equals(field.getType()));
  }
}
