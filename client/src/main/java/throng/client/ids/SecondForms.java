package throng.client.ids;

import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Mexico's, Argentina's and Brazil's mobile numbers have gained or lost a digit, and their networks
 * use both forms. libphonenumber does not join the two.
 */
final class SecondForms {
  static final Set<String> COUNTRIES = Set.of("MX", "AR", "BR");

  /** What their codes begin with. */
  private static final String ZONE = "5";

  private static final List<Form> FORMS =
      List.of(
          new Form("52", Pattern.compile("(?:1|0?4[45])([2-9]\\d{9})"), "$1"),
          new Form("54", Pattern.compile("([1-3]\\d{9})"), "9$1"),
          new Form("55", Pattern.compile("(?<area>[1-9]{2})([6-9]\\d{7})"), "${area}9$2"));

  private record Form(String code, Pattern national, String current) {}

  private SecondForms() {}

  /**
   * Takes a text that has a country's code and a number from some place on. Gives the digits of the
   * current form, or null if it is in no second form.
   */
  static @Nullable String current(String text, int from) {
    if (!text.startsWith(ZONE, from)) {
      return null;
    }
    for (Form form : FORMS) {
      if (text.startsWith(form.code, from)) {
        Matcher match = form.national.matcher(text.substring(from + form.code.length()));
        return match.matches() ? form.code + match.replaceFirst(form.current) : null;
      }
    }
    return null;
  }
}
