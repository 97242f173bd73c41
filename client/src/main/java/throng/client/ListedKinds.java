package throng.client;

import static throng.client.NameKinds.NUMBER;
import static throng.client.NameKinds.TEXT;
import static throng.client.NameKinds.WORD;
import static throng.client.Spellings.DIGIT;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Set;

/**
 * The names that can be checked against a list of opt-outs.
 *
 * <p>A text or a short number may be a heading or a footer, such as {@code Records:2} or {@code 2}.
 * So among names of another kind, a few such lines vouch only for names of their own shape.
 *
 * @param bits the {@link NameKinds} that it vouches for, in any shape
 * @param shapes of its texts and short numbers
 */
record ListedKinds(long bits, Set<String> shapes) {
  /** Headings and footers have fewer shapes, even where lists were joined. */
  private static final int SHAPES_OF_IDS = 10;

  /** Takes a name with its {@link NameKinds}. */
  boolean covers(String name, long kinds) {
    return (kinds & bits) != 0 || (doubtful(name, kinds) != 0 && shapes.contains(shape(name)));
  }

  boolean isEmpty() {
    return bits == 0 && shapes.isEmpty();
  }

  ListedKinds plus(ListedKinds other) {
    return new ListedKinds(bits | other.bits, Set.copyOf(Sets.union(shapes, other.shapes)));
  }

  /** The kind that a line would seem to have, if it were a heading or footer; otherwise 0. */
  private static long doubtful(String name, long kinds) {
    return (kinds & NUMBER) != 0 && name.length() < Spellings.FEWEST_DIGITS ? NUMBER : kinds & TEXT;
  }

  /** Names of one shape differ only in their numbers. */
  private static String shape(String name) {
    return DIGIT.collapseFrom(Spellings.bare(name), '0');
  }

  /** Takes the lines of a list, or of a part of one. */
  static final class Builder {
    private final Set<String> shapes = new HashSet<>();
    private long sure;
    private long doubtful;

    private boolean hasSureName;

    /** Whether the list has had only words with no digit so far. */
    private boolean heading;

    private long headingKinds;

    Builder(boolean startsList) {
      heading = startsList;
    }

    /** The list says that it has every text that has opted out. */
    void addAnyText() {
      sure |= TEXT;
    }

    void add(String name, long kinds) {
      boolean word = (kinds & WORD) != 0 && DIGIT.matchesNoneOf(name);
      long doubt = doubtful(name, kinds);
      heading &= word;
      if (heading) {
        headingKinds |= kinds;
      } else if (word) {
        sure |= WORD;
      } else {
        sure |= kinds & ~doubt;
        doubtful |= doubt;
        hasSureName |= doubt == 0;
        if (doubt == NUMBER || (doubt == TEXT && shapes.size() < SHAPES_OF_IDS)) {
          shapes.add(shape(name));
        }
      }
    }

    /** Takes a later part. */
    void addAll(Builder part) {
      shapes.addAll(part.shapes);
      sure |= part.sure;
      doubtful |= part.doubtful;
      hasSureName |= part.hasSureName;
      headingKinds |= part.headingKinds;
    }

    ListedKinds build() {
      long bits = sure;
      if (!hasSureName && Long.bitCount(doubtful) == 1) {
        bits |= doubtful;
      }
      if (shapes.size() >= SHAPES_OF_IDS) {
        bits |= TEXT;
      }
      boolean onlyWords = ((bits | doubtful) & ~WORD) == 0;
      return new ListedKinds(onlyWords ? bits | headingKinds : bits, Set.copyOf(shapes));
    }
  }
}
