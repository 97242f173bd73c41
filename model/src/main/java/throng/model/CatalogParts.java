package throng.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain CatalogPart parts} that one catalog states. In JSON, an object by their names.
 */
public final class CatalogParts {
  public static final CatalogParts NONE = new CatalogParts(Map.of());

  private final SortedMap<String, Object> values;

  private CatalogParts(Map<String, Object> values) {
    this.values = ImmutableSortedMap.copyOf(values);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static CatalogParts read(Map<String, JsonNode> stated) {

    CatalogParts parts = NONE;
    for (Map.Entry<String, JsonNode> each : stated.entrySet()) {
      parts = parts.withJson(CatalogPart.named(each.getKey()), each.getValue());
    }

    return parts;
  }

  /**
   * Throws a {@link FormatException} if a catalog's JSON states a cluster version that is too new.
   * Call it before reading the rest, which a later release may lay out in any way.
   */
  public static void requireKnownVersion(JsonNode catalog) {
    Build.requireKnown(catalog.path("parts").path(CatalogPart.CLUSTER_VERSION.name()).asInt());
  }

  private <T> CatalogParts withJson(CatalogPart<T> part, JsonNode value) {
    return with(part, Json.MAPPER.convertValue(value, part.type()));
  }

  @SuppressWarnings("unchecked") // Only with() puts a value, under its own part's name.
  public <T> T get(CatalogPart<T> part) {
    return (T) values.getOrDefault(part.name(), part.absent());
  }

  /** A value that is the part's default is not stated, so equal catalogs have equal bytes. */
  public <T> CatalogParts with(CatalogPart<T> part, T value) {
    Map<String, Object> changed = new TreeMap<>(values);
    changed.put(part.name(), value);
    changed.remove(part.name(), part.absent());
    return new CatalogParts(changed);
  }

  @JsonValue
  Map<String, Object> values() {
    return values;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CatalogParts parts && values.equals(parts.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
