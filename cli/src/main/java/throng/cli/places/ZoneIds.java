package throng.cli.places;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import throng.client.input.ReportField;

/** Finds the real ids of Features whose own {@code id} may be only their row's number. */
final class ZoneIds {
  /** As GeoPandas, ArcGIS and GeoServer write it: {@code 7}, or {@code layer.7}. */
  private static final Pattern ROW_NUMBER = Pattern.compile("(?:.*\\.)?(0|[1-9]\\d{0,8})");

  private static final Pattern OF_ID =
      Pattern.compile("\\b(id|cod|code|key|taz|zone)\\b|(geo|zone|tile|taz|location)id|code$");

  /** Plainly the zone's id, and not that of something in or around it. */
  private static final Pattern OF_ZONES_ID =
      Pattern.compile("((geo|zone|tile|taz|location) ?(id|code)|taz|zone) ?\\d*");

  private static final Pattern OF_POSTCODE = Pattern.compile("\\b(post|postal|zip) ?code");
  private static final Pattern OF_MEASURE =
      Pattern.compile(
          "(?!.*(id|cod|code|key)\\b).*\\b(pop|population|people|residents|inhabitants"
              + "|households|jobs|count|total|density|area|length)\\d*\\b.*");
  private static final Pattern OF_ROW =
      Pattern.compile("(object|ogc |cartodb |row ?)? ?f?id( 1)?|gid|index");

  private ZoneIds() {}

  /**
   * The property that holds the ids; empty if the Features' own do. Throws an {@link
   * IllegalArgumentException} if that would be a guess.
   */
  static Optional<String> property(Path file, List<JsonNode> features, Consumer<String> notes) {
    List<String> own = features.stream().map(feature -> feature.path("id").asText()).toList();
    if (own.isEmpty() || !own.stream().allMatch(ROW_NUMBER.asMatchPredicate())) {
      return Optional.empty();
    }
    List<String> distinct =
        ImmutableList.copyOf(features.get(0).path("properties").fieldNames()).stream()
            .filter(name -> !OF_ROW.matcher(words(name)).matches())
            .filter(name -> !OF_MEASURE.matcher(words(name)).matches())
            .filter(name -> !name.matches("(?i)\\s*(group|region)\\s*"))
            .filter(name -> values(features, name).stream().distinct().count() == own.size())
            .toList();
    List<String> codes =
        distinct.stream()
            .filter(name -> OF_ID.matcher(words(name)).find())
            .filter(name -> !OF_POSTCODE.matcher(words(name)).find())
            .toList();
    if (codes.stream().anyMatch(name -> values(features, name).equals(own))) {
      return Optional.empty();
    }
    // Other numbers may be official, or of rows from the middle of a table.
    boolean rows = countRows(own);
    List<String> named =
        codes.stream().filter(name -> rows || OF_ZONES_ID.matcher(words(name)).matches()).toList();
    if (named.isEmpty() && !codes.isEmpty()) {
      notes.accept(
          "the zones' ids are the Features' own; to use %s, rename it to 'id'"
              .formatted(String.join(" or ", codes)));
    }
    if (named.size() == 1) {
      return Optional.of(named.get(0));
    }
    List<String> rivals = named.isEmpty() && rows ? distinct : named;
    checkArgument(
        rivals.isEmpty(),
        "%s: each Feature's id may be only its row's number. Rename the property that holds the zone's to 'id': it may be %s",
        file,
        String.join(" or ", rivals));
    return Optional.empty();
  }

  /** Of those Features where it is text or a whole number. */
  private static List<String> values(List<JsonNode> features, String name) {
    return features.stream()
        .map(feature -> feature.path("properties").path(name))
        .filter(value -> value.isTextual() || value.canConvertToExactIntegral())
        .map(JsonNode::asText)
        .toList();
  }

  /** Whether they begin as a table's rows do. Rows may have been dropped since, or sorted. */
  private static boolean countRows(List<String> ids) {
    IntStream numbers =
        ids.stream().mapToInt(id -> Integer.parseInt(id.substring(id.lastIndexOf('.') + 1)));
    return numbers.anyMatch(number -> number <= 1);
  }

  private static String words(String name) {
    return String.join(" ", ReportField.words(name));
  }
}
