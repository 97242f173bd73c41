package throng.client;

import static throng.client.Spellings.DIGIT;
import static throng.client.Spellings.FEWEST_DIGITS;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The lines of a list of opt-outs that may be an id, or a phone number with more joined on. Random
 * ids look like the second now and then, so a line is taken for an id if most of its shape are.
 */
final class DoubtfulLines {
  /** An IMEI with its software version has 16 digits. */
  private static final int FEWEST_DIGITS_OF_TWO = 17;

  private static final int MOST_DIGITS_OF_TWO = 30;

  private static final String ICCID_START = "89";

  /** So many lines tell what a shape is, and each may take many calls of the library. */
  private static final int SAMPLE = 100;

  private static final CharMatcher IN_ANY_ID =
      PhoneNames.LETTER.or(DIGIT).or(CharMatcher.anyOf("-_")).precomputed();

  private final Map<Shape, Tally> shapes = new HashMap<>();
  private final ListMultimap<Shape, Line> samples = ArrayListMultimap.create();

  /** With no country, only the list's own numbers show what a national one looks like. */
  private final Set<Form> forms = new HashSet<>();

  private int numbersSeen;

  private record Line(int number, String name) {}

  private record Form(char first, int length) {
    static Form of(String number) {
      String digits = Spellings.canonical(number, "");
      return new Form(digits.charAt(0), digits.length());
    }
  }

  private record Shape(boolean text, int width, String punctuation) {}

  private static final class Tally {
    long plain;
    long doubtful;
    long firstDoubtful = Long.MAX_VALUE;
  }

  /** Takes a name that has no quotes, with its {@link NameKinds}. */
  void add(int line, String name, long kinds, String country) {
    boolean text = (kinds & ~NameKinds.WORD) == NameKinds.TEXT;
    if (country.isEmpty() && (kinds & NameKinds.NUMBER) != 0 && numbersSeen++ < SAMPLE) {
      forms.add(Form.of(name));
    }
    if (!text && (name.length() < FEWEST_DIGITS_OF_TWO || !DIGIT.matchesAllOf(name))) {
      return;
    }
    List<Line> sample = samples.get(new Shape(text, name.length(), IN_ANY_ID.removeFrom(name)));
    if (sample.size() < SAMPLE) {
      sample.add(new Line(line, name));
    }
  }

  /** Judges the lines that were taken, now that the numbers around them are known. */
  void judge(String country) {
    samples.forEach(
        (shape, line) -> {
          Tally tally = tally(shape);
          if (shape.text
              ? !OptOutLine.numbersIn(line.name).isEmpty()
              : isTwoNumbers(line.name, country)) {
            tally.doubtful++;
            tally.firstDoubtful = Math.min(tally.firstDoubtful, line.number);
          } else {
            tally.plain++;
          }
        });
    samples.clear();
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

  private boolean isTwoNumbers(String digits, String country) {
    return digits.length() <= MOST_DIGITS_OF_TWO
        && !(country.isEmpty() && digits.startsWith(ICCID_START))
        && IntStream.range(FEWEST_DIGITS + 1, digits.length() - FEWEST_DIGITS)
            .anyMatch(
                cut ->
                    isNumber(digits.substring(0, cut), country)
                        && isNumber(digits.substring(cut), country));
  }

  private boolean isNumber(String digits, String country) {
    return Dialling.isMobile(digits, country) || forms.contains(Form.of(digits));
  }
}
