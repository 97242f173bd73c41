package throng.client.input;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the JSON objects that nearly all reports are, at a fraction of a parser's cost: short ASCII
 * texts with no escapes, numbers with no exponent, and the three words. It refuses nothing, and
 * leaves all else to the parser. Only one thread may use it.
 */
public final class FlatJson {
  /** In place of a position, for what takes a parser. */
  public static final int NOT_FLAT = -1;

  private static final int MAX_MEMBERS = 31;
  private static final int MAX_TEXT_CHARS = 1024;
  private static final int MAX_WHOLE_DIGITS = 18;
  private static final int MAX_FRACTION_DIGITS = 24;

  public enum Kind {
    TEXT,
    WHOLE,
    FRACTION,
    NULL,
    BOOLEAN
  }

  private final String[] lastNames = new String[MAX_MEMBERS];
  private final byte[][] quotedNames = new byte[MAX_MEMBERS][0];
  private final Kind[] kinds = new Kind[MAX_MEMBERS];
  private final int[] starts = new int[MAX_MEMBERS];
  private final int[] ends = new int[MAX_MEMBERS];
  private List<String> names = List.of();
  private boolean renamed;

  /** Bytes are quicker to search, and values are cut from the text. */
  private byte[] bytes = {};

  private String json = "";

  /** Takes a text in UTF-8. */
  public void turnTo(byte[] text) {
    bytes = text;
    json = new String(text, StandardCharsets.ISO_8859_1);
  }

  /** Reads the object at a position, and gives that of what follows it, or {@link #NOT_FLAT}. */
  public int read(int from) {
    int at = after(from, '{');
    for (int member = 0; at != NOT_FLAT && member < MAX_MEMBERS; member++) {
      at = after(name(member, at), ':');
      at = at == NOT_FLAT ? NOT_FLAT : value(member, at);
      int next = after(at, ',');
      if (next == NOT_FLAT) {
        if (renamed || names.size() != member + 1) {
          // A name may be missing only if this is no flat object.
          names = at == NOT_FLAT ? List.of() : List.of(Arrays.copyOf(lastNames, member + 1));
          renamed = false;
        }
        return after(at, '}');
      }
      at = next;
    }
    return NOT_FLAT;
  }

  /** The position after a sign and the spaces around it; {@link #NOT_FLAT} if it is not there. */
  public int after(int from, char sign) {
    int at = from == NOT_FLAT ? json.length() : skipSpaces(from);
    return charAt(at) == sign ? skipSpaces(at + 1) : NOT_FLAT;
  }

  /** Those of the last object, which may repeat. It is the same list until they change. */
  public List<String> names() {
    return names;
  }

  public Kind kind(int member) {
    return kinds[member];
  }

  /** A value as it is written, without its quotes. */
  public String text(int member) {
    return json.substring(starts[member], ends[member]);
  }

  public long whole(int member) {
    return Long.parseLong(json, starts[member], ends[member], 10);
  }

  public double number(int member) {
    double plain = Numbers.plain(json, starts[member], ends[member]);
    return Double.isNaN(plain) ? Numbers.byLibrary(text(member)) : plain;
  }

  private int name(int member, int at) {
    byte[] last = quotedNames[member];
    int end = at + last.length;
    if (end > at && end <= bytes.length && Arrays.equals(bytes, at, end, last, 0, last.length)) {
      return end;
    }
    int quote = closingQuote(at);
    if (quote == NOT_FLAT) {
      return NOT_FLAT;
    }
    quotedNames[member] = Arrays.copyOfRange(bytes, at, quote + 1);
    lastNames[member] = json.substring(at + 1, quote);
    renamed = true;
    return quote + 1;
  }

  private int value(int member, int at) {
    return switch (charAt(at)) {
      case '"' -> {
        int end = closingQuote(at);
        yield end == NOT_FLAT ? NOT_FLAT : note(member, Kind.TEXT, at + 1, end) + 1;
      }
      case 'n' -> word(member, Kind.NULL, at, "null");
      case 't' -> word(member, Kind.BOOLEAN, at, "true");
      case 'f' -> word(member, Kind.BOOLEAN, at, "false");
      default -> numeral(member, at);
    };
  }

  private int word(int member, Kind kind, int at, String word) {
    return json.startsWith(word, at) ? note(member, kind, at, at + word.length()) : NOT_FLAT;
  }

  private int numeral(int member, int at) {
    int first = charAt(at) == '-' ? at + 1 : at;
    int point = skipDigits(first);
    boolean zero = charAt(first) == '0';
    if (point == first || point - first > (zero ? 1 : MAX_WHOLE_DIGITS)) {
      return NOT_FLAT;
    }
    if (charAt(point) != '.') {
      // Parsers differ on the sign of -0.
      return zero && first > at ? NOT_FLAT : note(member, Kind.WHOLE, at, point);
    }
    int end = skipDigits(point + 1);
    return end == point + 1 || end - point > MAX_FRACTION_DIGITS
        ? NOT_FLAT
        : note(member, Kind.FRACTION, at, end);
  }

  private int note(int member, Kind kind, int start, int end) {
    kinds[member] = kind;
    starts[member] = start;
    ends[member] = end;
    return end;
  }

  private int closingQuote(int opening) {
    if (charAt(opening) != '"') {
      return NOT_FLAT;
    }
    byte[] text = bytes;
    for (int at = opening + 1; at < text.length; at++) {
      byte c = text[at];
      if (c == '"') {
        return at - opening <= MAX_TEXT_CHARS ? at : NOT_FLAT;
      }
      if (c < ' ' || c == '\\') {
        break;
      }
    }
    return NOT_FLAT;
  }

  private int skipDigits(int from) {
    int at = from;
    while (Numbers.isDigit(charAt(at))) {
      at++;
    }
    return at;
  }

  private int skipSpaces(int from) {
    int at = from;
    while (isSpace(charAt(at))) {
      at++;
    }
    return at;
  }

  private static boolean isSpace(char c) {
    return c <= ' ' && (c == ' ' || c == '\n' || c == '\r' || c == '\t');
  }

  private char charAt(int at) {
    return at < bytes.length ? (char) bytes[at] : 0;
  }
}
