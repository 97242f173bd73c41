package throng.gateway.question;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What an answer's estimates are numbers of. Its exact counts are always of phones. */
public enum Unit {
  PHONES,
  PEOPLE;

  public static final String FIELD = "unit";

  @JsonValue
  public String word() {
    return Ascii.toLowerCase(name());
  }

  static @Nullable Unit read(Fields fields) {
    String typed = fields.text(FIELD);
    if (typed == null) {
      return null;
    }
    return Arrays.stream(values())
        .filter(unit -> Ascii.equalsIgnoreCase(unit.word(), typed.strip()))
        .findFirst()
        .orElseThrow(
            () -> Problem.invalid(FIELD, "must be phones or people, not " + Fields.quote(typed)));
  }
}
