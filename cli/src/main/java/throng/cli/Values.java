package throng.cli;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import throng.client.ids.PhoneHash;
import throng.model.Bounds;
import throng.model.IdKind;
import throng.model.Times;

/** Numbers and times as users write them, in options and in the cluster file. */
final class Values {
  private Values() {}

  static int whole(String text) {
    Integer number = Ints.tryParse(text);
    if (number == null) {
      throw new IllegalArgumentException("'" + text + "' is not a whole number");
    }
    return number;
  }

  static List<Double> numbers(String text) {
    List<Double> numbers = new ArrayList<>();
    for (String part : Splitter.on(',').trimResults().split(text)) {
      Double number = Doubles.tryParse(part);
      if (number == null || !Double.isFinite(number)) {
        throw new IllegalArgumentException("'" + part + "' is not a number");
      }
      numbers.add(number);
    }
    return numbers;
  }

  /** Reads as many numbers as {@code form}, such as {@code LON,LAT}, names. */
  static List<Double> numbers(String text, String form) {
    List<Double> numbers = numbers(text);
    if (numbers.size() != Splitter.on(',').splitToList(form).size()) {
      throw new IllegalArgumentException("'" + text + "' is not " + form);
    }
    return numbers;
  }

  /** An IANA name, in any case. An offset or an abbreviation would not follow summer time. */
  static ZoneId timeZone(String text) {
    return ZoneId.getAvailableZoneIds().stream()
        .filter(name -> Ascii.equalsIgnoreCase(name, text.strip()))
        .findAny()
        .map(ZoneId::of)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "'" + text + "' is not the name of a time zone, such as Europe/Rome or UTC"));
  }

  static Bounds bounds(String text) {
    List<Double> edges = numbers(text, "WEST,SOUTH,EAST,NORTH");
    return new Bounds(edges.get(0), edges.get(1), edges.get(2), edges.get(3));
  }

  static Instant instant(String text) {
    try {
      return Times.parse(text);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("'" + text + "' " + e.getMessage(), e);
    }
  }

  static LocalTime timeOfDay(String text) {
    try {
      return LocalTime.parse(text);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("'" + text + "' is not a time of day such as 07:30", e);
    }
  }

  static String text(Bounds bounds) {
    return text(List.of(bounds.west(), bounds.south(), bounds.east(), bounds.north()));
  }

  static String text(List<Double> numbers) {
    return numbers.stream().map(Values::text).collect(Collectors.joining(","));
  }

  static String text(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  /** A kind of id that feeds can read, from options that may each be empty. */
  static IdKind ids(String ids, String country, String pattern) {
    IdKind kind = IdKind.of(ids, country, pattern);
    PhoneHash.check(kind);
    return kind;
  }

  static boolean onOrOff(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "on", "true" -> true;
      case "off", "false" -> false;
      default -> throw new IllegalArgumentException("'" + text + "' is neither on nor off");
    };
  }
}
