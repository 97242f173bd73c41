package throng.client;

import static throng.client.Spellings.DIGIT;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The other numbers that a name may be, if no country is stated. They are too doubtful to make two
 * names one phone, but enough for a phone to meet its opt-out.
 */
final class NationalForms {
  /** No name has more. */
  static final int MOST = 3;

  /** Most countries dial a 0 or nothing before a number. These are the others, by first digit. */
  private static final List<Form> FORMS =
      List.of(
          new Form('8', "([3-9]\\d{9})", "7$1"), // Russia and Kazakhstan
          new Form('8', "0([1-4]\\d{8})", "375$1"), // Belarus
          new Form('8', "([1-7]\\d{7})", "993$1"), // Turkmenistan
          new Form('8', "([3-6]\\d{7})", "370$1"), // Lithuania, formerly
          new Form('6', "([2357]\\d{8}|[1-9]\\d{7})", "36$1"), // Hungary
          new Form('4', "[45]([2-9]\\d{9})", "52$1"), // Mexico, formerly
          // Argentina has a 9 before a mobile number's area code, a 15 after it, or neither.
          new Form('9', "([1-3]\\d{9})", "$1"),
          new Form('1', "115(\\d{8})", "54911$1"),
          new Form('2', "(?=\\d{11}$)(\\d{2,3}?)15(\\d+)", "5492$1$2"),
          new Form('3', "(?=\\d{11}$)(\\d{2,3}?)15(\\d+)", "5493$1$2"));

  private record Form(char first, Pattern rest, String other) {
    Form(char first, String rest, String other) {
      this(first, Pattern.compile(rest), other);
    }
  }

  private NationalForms() {}

  /** Each is {@linkplain Spellings#canonical canonical}. */
  static List<String> of(String name) {
    String digits = Spellings.canonical(name, "");
    if (!DIGIT.matchesAllOf(digits)) {
      return List.of();
    }
    String bare = Spellings.bare(name);
    boolean plus = bare.contains("+");
    boolean lostItsCode = plus && !DIGIT.retainFrom(bare).startsWith(digits);
    List<String> others = new ArrayList<>();
    if (!lostItsCode) {
      CountryCodes.national(digits, plus).ifPresent(others::add);
    }
    addForms(digits, others);
    return others;
  }

  private static void addForms(String digits, List<String> others) {
    for (Form form : FORMS) {
      if (digits.indexOf(form.first) != 0) {
        continue;
      }
      Matcher match = form.rest.matcher(digits.substring(1));
      if (match.matches()) {
        String other = Spellings.canonical(match.replaceFirst(form.other), "");
        if (others.size() < MOST && !others.contains(other)) {
          others.add(other);
          addForms(other, others);
        }
      }
    }
  }
}
