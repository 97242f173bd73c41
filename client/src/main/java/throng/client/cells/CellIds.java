package throng.client.cells;

import it.unimi.dsi.fastutil.HashCommon;
import throng.client.ids.IdText;

/**
 * Hashes a cell's id, so that its usual spellings are one. An id is a row of groups of letters and
 * digits. Their case, their leading zeros and what stands between them make no difference, and nor
 * does the {@code .0} that a number may end in: {@code 222-01-0A} is {@code 222:1:a}, and {@code
 * 17.0} is {@code 17}.
 */
final class CellIds {
  /** The state before the first group. */
  static final long START = 1;

  private static final long ODD = 0x9e3779b97f4a7c15L;
  private static final int SHIFT = 29;
  private static final int LOWER_CASE = 0x20;

  private CellIds() {}

  static long key(String id) {
    return key(START, id);
  }

  /** The key of an id that follows some groups. It is even, and never 0. */
  static long key(long groups, String id) {
    long key = HashCommon.murmurHash3(add(groups, id)) & ~1;
    return key == 0 ? 2 : key;
  }

  static long add(long groups, String text) {
    int end = text.endsWith(".0") ? text.length() - 2 : text.length();
    // Devices write -1 for no cell, and that is not the cell 1.
    long state = text.startsWith("-") ? step(groups, '-') : groups;
    boolean inGroup = false;
    boolean leading = true;
    for (int i = 0; i < end; i++) {
      char c = text.charAt(i);
      if (isOfGroup(c)) {
        inGroup = true;
        leading &= c == '0';
        state = leading ? state : step(state, c <= 'Z' ? c | LOWER_CASE : c);
      } else if (inGroup) {
        state = step(state, '-');
        inGroup = false;
        leading = true;
      }
    }
    return inGroup ? step(state, '-') : state;
  }

  static int groups(String id) {
    int end = id.endsWith(".0") ? id.length() - 2 : id.length();
    int groups = 0;
    boolean inGroup = false;
    for (int i = 0; i < end; i++) {
      boolean before = inGroup;
      inGroup = isOfGroup(id.charAt(i));
      groups += inGroup && !before ? 1 : 0;
    }
    return groups;
  }

  /** An id's first groups, and then the rest of it, which is empty if it has no more. */
  static String[] split(String id, int groups) {
    String[] pieces = new String[groups + 1];
    int at = 0;
    for (int i = 0; i < groups; i++) {
      int start = at;
      while (at < id.length() && isOfGroup(id.charAt(at))) {
        at++;
      }
      pieces[i] = id.substring(start, at);
      while (at < id.length() && !isOfGroup(id.charAt(at))) {
        at++;
      }
    }
    pieces[groups] = id.substring(at);
    return pieces;
  }

  /** Whether a part is there. Most begin with a digit, which no word for "none" does. */
  static boolean isGiven(String part) {
    return !part.isEmpty()
        && ((part.charAt(0) >= '0' && part.charAt(0) <= '9') || !IdText.isNoValue(part));
  }

  private static boolean isOfGroup(char c) {
    return (c >= '0' && c <= '9') || (c >= 'A' && Character.isLetter(c));
  }

  private static long step(long state, int c) {
    return Long.rotateLeft((state ^ c) * ODD, SHIFT);
  }
}
