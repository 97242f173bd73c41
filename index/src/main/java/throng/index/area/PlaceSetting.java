package throng.index.area;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Durations;

/**
 * A quantity that a place may set for itself. Its unit may be in the property's name, in its value,
 * or in a second property. A property that only looks like it is refused, since passing that over
 * would count other ground, or other people, without a word.
 */
final class PlaceSetting {
  /** In metres. */
  static final PlaceSetting RADIUS =
      new PlaceSetting(
          "radius",
          "(radius)?",
          ".*radius.*|(rad|radii|diam|diameter|buff?(er)?(dist|distance|size)?)(in)?(%1$s)?|r(%1$s)",
          Map.of(
              "m meter meters metre metres", 1.0,
              "km kms kilometer kilometers kilometre kilometres", 1000.0,
              "ft foot feet", 0.3048,
              "yd yds yard yards", 0.9144,
              "mi mile miles", 1609.344),
          Doubles::tryParse,
          "a number of metres, such as 80 or 62.5");

  /** In milliseconds. A plain {@code unit} is the radius's, and its {@code m} is no minute. */
  static final PlaceSetting MIN_STAY =
      new PlaceSetting(
          "min_stay",
          "(minstay)",
          ".*min(stay|dwell).*|(stay|dwell)(time|duration)?(in)?(%1$s)?|min(time|duration)(in)?(%1$s)?",
          Map.of(
              "ms millis milliseconds", 1.0,
              "s sec secs second seconds", 1000.0,
              "m min mins minute minutes", 60_000.0,
              "h hr hrs hour hours", 3_600_000.0),
          PlaceSetting::millis,
          "a length of time with its unit, such as 90s or 2m");

  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
  private static final Pattern QUANTITY = Pattern.compile("([.\\d]+(?:[eE][-+]?\\d+)?) ?(\\p{L}*)");
  private static final String UNIT = "(units?|uom)";

  private final String name;
  private final String stem;
  private final Pattern named;
  private final Pattern unitNamed;
  private final Pattern alike;
  private final Map<String, Double> units = new HashMap<>();
  private final Function<String, @Nullable Double> plain;
  private final String form;

  private PlaceSetting(
      String name,
      String unitPrefix,
      String alike,
      Map<String, Double> spellings,
      Function<String, @Nullable Double> plain,
      String form) {
    this.name = name;
    this.plain = plain;
    this.form = form;
    spellings.forEach(
        (all, size) -> Splitter.on(' ').split(all).forEach(each -> units.put(each, size)));
    String anyUnit = String.join("|", units.keySet());
    stem = name.replace("_", "");
    named = Pattern.compile(stem + "(?:(?:in)?(" + anyUnit + "))?");
    unitNamed = Pattern.compile(unitPrefix + UNIT);
    this.alike = Pattern.compile(alike.formatted(anyUnit));
  }

  /**
   * Its value among an object's members, if it is there.
   *
   * @param path of the object, for messages
   * @param needed whether a default would take its place, so that a look-alike matters
   */
  Optional<Double> in(JsonNode object, String path, boolean needed) {
    Map<String, String> given = members(object);
    Double found = null;
    for (Map.Entry<String, String> each : given.entrySet()) {
      Matcher key = named.matcher(letters(each.getKey()));
      if (key.matches()) {
        String field = path + "." + (key.group(1) == null ? name : each.getKey());
        double value =
            value(each.getValue(), units.get(key.group(1)), statedUnit(given, path), field);
        if (found != null && Math.abs(found - value) >= 1) {
          throw AreaException.invalid(field, "is given twice, with different values");
        }
        found = value;
      }
    }
    for (String key : given.keySet()) {
      String letters = letters(key);
      boolean known = named.matcher(letters).matches() || unitNamed.matcher(letters).matches();
      if (needed
          && !known
          && (found == null ? alike.matcher(letters).matches() : letters.startsWith(stem + "u"))) {
        throw AreaException.invalid(
            path + "." + key,
            "may be meant as the %1$s, in a form that is not read; remove it, or give '%1$s' as %2$s"
                .formatted(name, form));
      }
    }
    return Optional.ofNullable(found);
  }

  /**
   * Refuses a bare number in one of a feature's objects if a unit that may be its own stands where
   * it is not read.
   */
  void checkNoUnitIsApart(List<JsonNode> objects, String path) {
    List<Map<String, String>> all = objects.stream().map(PlaceSetting::members).toList();
    if (all.stream().noneMatch(given -> hasBareNumber(given, path))) {
      return;
    }
    for (Map<String, String> given : all) {
      given.forEach(
          (key, text) -> {
            Double unit = units.get(letters(text));
            if (letters(key).matches("(" + stem + "|dist|distance|length|buffer)?" + UNIT)
                && (unit == null ? letters(key).startsWith(stem) : unit != 1)) {
              throw AreaException.invalid(
                  path,
                  "has '%s', which may be the unit of its %2$s; remove it, or give '%2$s' with its unit"
                      .formatted(key, name));
            }
          });
    }
  }

  private boolean hasBareNumber(Map<String, String> given, String path) {
    return given.entrySet().stream()
            .anyMatch(
                each -> letters(each.getKey()).equals(stem) && plain.apply(each.getValue()) != null)
        && statedUnit(given, path) == null;
  }

  private static Map<String, String> members(JsonNode object) {
    Map<String, String> given = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> each : object.properties()) {
      JsonNode value = each.getValue();
      String text = value.isContainerNode() ? value.toString() : value.asText().strip();
      if (!value.isNull() && !text.isEmpty()) {
        given.put(each.getKey(), text);
      }
    }
    return given;
  }

  /** A plain {@code unit} may be a hospital's, so it counts only if it names one of ours. */
  private @Nullable Double statedUnit(Map<String, String> given, String path) {
    Double stated = null;
    for (Map.Entry<String, String> each : given.entrySet()) {
      Matcher key = unitNamed.matcher(letters(each.getKey()));
      if (key.matches()) {
        Double unit = units.get(letters(each.getValue()));
        if (key.group(1) != null && unit == null) {
          throw AreaException.invalid(
              path + "." + each.getKey(),
              "names a unit that is not known; give '" + name + "' as " + form);
        } else if (key.group(1) != null) {
          return unit;
        }
        stated = unit == null ? stated : unit;
      }
    }
    return stated;
  }

  private double value(
      String text, @Nullable Double namesUnit, @Nullable Double statedUnit, String field) {
    Matcher quantity = QUANTITY.matcher(text);
    Double value = plain.apply(text);
    if (quantity.matches()) {
      Double number = Doubles.tryParse(quantity.group(1));
      Double ownUnit = units.get(letters(quantity.group(2)));
      List<Double> all =
          Stream.of(ownUnit, namesUnit, statedUnit).filter(Objects::nonNull).distinct().toList();
      if (all.size() > 1) {
        throw AreaException.invalid(field, "is given two different units");
      }
      if (number != null && all.size() == 1 && (ownUnit != null || quantity.group(2).isEmpty())) {
        return number * all.get(0);
      }
    }
    if (value == null || namesUnit != null || statedUnit != null) {
      throw AreaException.invalid(field, "must be " + form);
    }
    return value;
  }

  private static String letters(String text) {
    return PUNCTUATION.matcher(Ascii.toLowerCase(text)).replaceAll("").replace("minimum", "min");
  }

  private static @Nullable Double millis(String text) {
    try {
      return text.equals("0") ? 0 : (double) Durations.parse(text).toMillis();
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}
