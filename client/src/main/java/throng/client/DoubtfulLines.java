package throng.client;

import static throng.client.Spellings.DIGIT;
import static throng.client.Spellings.FEWEST_DIGITS;

import com.google.common.base.CharMatcher;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The lines of a list of opt-outs that may be an id, or a phone number with more joined on. Random
 * ids look like the second now and then, so a line is taken for an id if most of its shape are.
 */
final class DoubtfulLines {
  /** An IMEI with its software version has 16 digits. */
  private static final int FEWEST_DIGITS_OF_TWO = 17;

  private static final int MOST_DIGITS_OF_TWO = 30;

  /** So many lines tell what a shape is, and each may take many calls of the library. */
  private static final int SAMPLE = 100;

  private static final CharMatcher IN_ANY_ID =
      PhoneNames.LETTER.or(DIGIT).or(CharMatcher.anyOf("-_")).precomputed();

  private final Map<Shape, Tally> shapes = new HashMap<>();

  private record Shape(boolean text, int width, String punctuation) {}

  private static final class Tally {
    long plain;
    long doubtful;
    long firstDoubtful = Long.MAX_VALUE;
  }

  /** Takes a name that has no quotes, with its {@link NameKinds}. */
  void add(int line, String name, long kinds, String country) {
    boolean text = kinds == NameKinds.TEXT;
    if (!text && (name.length() < FEWEST_DIGITS_OF_TWO || !DIGIT.matchesAllOf(name))) {
      return;
    }
    Tally tally = tally(new Shape(text, name.length(), IN_ANY_ID.removeFrom(name)));
    if (tally.plain + tally.doubtful == SAMPLE) {
      return;
    }
    if (text ? !OptOutLine.numbersIn(name).isEmpty() : isTwoNumbers(name, country)) {
      tally.doubtful++;
      tally.firstDoubtful = Math.min(tally.firstDoubtful, line);
    } else {
      tally.plain++;
    }
  }

  /** Takes those of a part of the list that has so many lines before it. */
  void addAll(DoubtfulLines part, long linesBefore) {
    part.shapes.forEach(
        (shape, more) -> {
          Tally tally = tally(shape);
          tally.plain += more.plain;
          tally.doubtful += more.doubtful;
          if (more.doubtful > 0) {
            tally.firstDoubtful = Math.min(tally.firstDoubtful, linesBefore + more.firstDoubtful);
          }
        });
  }

  /** The first line that can't be taken for an id. */
  OptionalLong first() {
    return shapes.values().stream()
        .filter(tally -> tally.doubtful >= tally.plain)
        .mapToLong(tally -> tally.firstDoubtful)
        .min();
  }

  private Tally tally(Shape shape) {
    return shapes.computeIfAbsent(shape, none -> new Tally());
  }

  private static boolean isTwoNumbers(String digits, String country) {
    return digits.length() <= MOST_DIGITS_OF_TWO
        && IntStream.range(FEWEST_DIGITS + 1, digits.length() - FEWEST_DIGITS)
            .anyMatch(
                cut ->
                    Dialling.isMobile(digits.substring(0, cut), country)
                        && Dialling.isMobile(digits.substring(cut), country));
  }
}
