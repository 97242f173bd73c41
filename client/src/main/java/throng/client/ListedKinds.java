package throng.client;

import static throng.client.NameKinds.ANY_NUMBER;
import static throng.client.NameKinds.HEXADECIMAL;
import static throng.client.NameKinds.LONG_NUMBER;
import static throng.client.NameKinds.NUMBER;
import static throng.client.NameKinds.TEXT;
import static throng.client.NameKinds.WORD;
import static throng.client.Spellings.DIGIT;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The names that can be checked against a list of opt-outs.
 *
 * <p>Any line may be a heading or a footer, such as a count, a date or a checksum. So a line
 * vouches only for names of its own shape, unless the list as a whole shows that it has that kind.
 *
 * @param bits the {@link NameKinds} that it vouches for, in any shape
 * @param shapes of its lines
 * @param hasNumber whether any line is a number
 */
record ListedKinds(long bits, Set<Shape> shapes, boolean hasNumber) {
  private static final List<Long> KINDS = List.of(NUMBER, LONG_NUMBER, HEXADECIMAL, TEXT);

  /** Headings and footers have fewer shapes, even where lists were joined. */
  private static final int SHAPES_OF_IDS = 10;

  private static final double MOST_LINES = 0.75;

  /** IMSIs begin with any country's digits. */
  private static final int IMSI_DIGITS = 15;

  /** Texts of one shape differ only in their numbers. Other names are as long as each other. */
  record Shape(long kind, String pattern) {
    static Shape of(String text, long kind, String country) {
      String name = Spellings.bare(text);
      if (kind == TEXT || (kind == NUMBER && isShort(name))) {
        return new Shape(kind, DIGIT.collapseFrom(name, '0'));
      }
      if (kind == HEXADECIMAL) {
        return new Shape(kind, NameKinds.HEX.replaceFrom(text, '0'));
      }
      String digits = Spellings.canonical(text, country);
      int length = DIGIT.countIn(digits);
      return new Shape(kind, length + (length < IMSI_DIGITS ? " " + digits.charAt(0) : ""));
    }
  }

  /** Takes a name with its {@link NameKinds}. */
  boolean covers(String name, long kinds, String country) {
    // Widths only join hexadecimal ids to those of them that have no letter.
    long idle = ((kinds | bits) & HEXADECIMAL) == 0 ? NameKinds.WIDTHS : 0;
    return (kinds & bits & ~idle) != 0
        || KINDS.stream()
            .anyMatch(
                kind -> (kinds & kind) != 0 && shapes.contains(Shape.of(name, kind, country)));
  }

  boolean isEmpty() {
    return bits == 0 && shapes.isEmpty();
  }

  ListedKinds plus(ListedKinds other) {
    return new ListedKinds(
        bits | other.bits,
        Set.copyOf(Sets.union(shapes, other.shapes)),
        hasNumber || other.hasNumber);
  }

  private static boolean isShort(String name) {
    return name.length() < Spellings.FEWEST_DIGITS;
  }

  /** Some lines. Texts and short numbers are <em>weak</em>: most headings and footers are such. */
  private static final class Lines {
    long strong;
    long weak;

    void add(boolean isWeak) {
      strong += isWeak ? 0 : 1;
      weak += isWeak ? 1 : 0;
    }

    void addAll(Lines more) {
      strong += more.strong;
      weak += more.weak;
    }

    /** Weak lines count only if there are no others. */
    boolean areMostOf(Lines all) {
      return all.strong > 0
          ? strong >= MOST_LINES * all.strong
          : weak > 0 && weak >= MOST_LINES * all.weak;
    }
  }

  /** What a list has of one kind. */
  private static final class Evidence {
    final long kind;
    final Lines lines = new Lines();
    final Set<Shape> shapes = new HashSet<>();
    long widths;

    Evidence(long kind) {
      this.kind = kind;
    }
  }

  /** Takes the lines of a list, or of a part of one. */
  static final class Builder {
    private final List<Evidence> byKind = KINDS.stream().map(Evidence::new).toList();
    private final Lines all = new Lines();

    /** The kinds that need no more evidence. */
    private long stated;

    private boolean hasNumber;

    /** Whether the list has had only words with no digit so far. */
    private boolean heading;

    private long headingKinds;

    Builder(boolean startsList) {
      heading = startsList;
    }

    /** The list says that it has every text that has opted out. */
    void addAnyText() {
      stated |= TEXT;
    }

    void add(String name, long kinds, String country) {
      boolean word = (kinds & WORD) != 0 && DIGIT.matchesNoneOf(name);
      heading &= word;
      if (word) {
        headingKinds |= heading ? kinds : 0;
        stated |= heading ? 0 : WORD;
        return;
      }
      boolean weak = (kinds & TEXT) != 0 || isShort(name);
      all.add(weak);
      hasNumber |= (kinds & ANY_NUMBER) != 0;
      for (Evidence each : byKind) {
        if ((kinds & each.kind) == 0) {
          continue;
        }
        each.lines.add(weak);
        each.widths |= kinds & NameKinds.WIDTHS;
        boolean newShape =
            (stated & each.kind) == 0
                && each.shapes.size() < SHAPES_OF_IDS
                && each.shapes.add(Shape.of(name, each.kind, country));
        if (each.kind == NUMBER
            && !weak
            && (name.contains("+")
                || (newShape && Dialling.isMobile(DIGIT.retainFrom(name), country)))) {
          stated |= NUMBER;
        }
      }
    }

    /** Takes a later part. */
    void addAll(Builder part) {
      for (int i = 0; i < byKind.size(); i++) {
        Evidence each = byKind.get(i);
        Evidence more = part.byKind.get(i);
        each.lines.addAll(more.lines);
        each.shapes.addAll(more.shapes);
        each.widths |= more.widths;
      }
      all.addAll(part.all);
      stated |= part.stated;
      hasNumber |= part.hasNumber;
      headingKinds |= part.headingKinds;
    }

    ListedKinds build() {
      long bits = stated | (all.strong + all.weak == 0 ? headingKinds : 0);
      Set<Shape> shapes = new HashSet<>();
      for (Evidence each : byKind) {
        shapes.addAll(each.shapes);
        if ((stated & each.kind) != 0
            || each.lines.areMostOf(all)
            || each.shapes.size() >= SHAPES_OF_IDS) {
          bits |= each.kind | each.widths;
        }
      }
      return new ListedKinds(bits, Set.copyOf(shapes), hasNumber);
    }
  }
}
