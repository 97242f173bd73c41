package throng.testkit;

import java.util.Random;

/** Draws texts for the tests that hold a quick reader to a strict one. The seed is fixed. */
public final class RandomTexts {
  private final Random random = new Random(Long.getLong("seed", 1));

  public int under(int bound) {
    return random.nextInt(bound);
  }

  public String anyOf(String... texts) {
    return texts[under(texts.length)];
  }

  /** The first text, and one time in ten any of the others. */
  public String mostly(String usual, String... others) {
    return under(10) > 0 ? usual : anyOf(others);
  }

  /** Up to so many of an alphabet's characters. */
  public String made(String alphabet, int most) {
    StringBuilder text = new StringBuilder();
    for (int left = under(most + 1); left > 0; left--) {
      text.append(alphabet.charAt(under(alphabet.length())));
    }
    return text.toString();
  }

  /** A text, in which one time in three a character is put in, replaced or left out. */
  public String damaged(String text, String alphabet) {
    if (under(3) > 0 || text.isEmpty()) {
      return text;
    }
    int at = under(text.length());
    return text.substring(0, at) + made(alphabet, 1) + text.substring(at + under(2));
  }

  /** A report as JSON, which is mostly sound, and may have some further members. */
  public String jsonReport(String... further) {
    String space = mostly("", " ", "\n\t");
    return String.join(
            "," + space,
            "{"
                + space
                + "'phone':"
                + jsonValue(anyOf("'p" + under(99) + "'", "1555010" + under(9))),
            "'time':"
                + jsonValue(anyOf("'2027-01-05T17:00:03Z'", "1799168403.25", "1799168403250")),
            mostly("'lat'", "'latitude'", "'lon'") + space + ":" + jsonValue("4" + decimals()),
            "'lon':" + space + jsonValue("-1" + decimals()) + mostly("", further) + space + "}")
        .replace('\'', '"');
  }

  private String decimals() {
    return "." + under(10) + made("0123456789", 20);
  }

  private String jsonValue(String usual) {
    String odd =
        "null|true|false|-0|-0.0|0|1e1|''|'7,5'|'é'|'\\u0037'|[1]|{}|07|7.|7.0|12345678901234568.0|123456789012345678|12345678901234567890";
    return mostly(usual, odd.split("\\|", -1));
  }
}
