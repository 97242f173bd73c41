package throng.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * The kind of id by which a cluster's reports and opt-out lists name phones. As text, its type and
 * then any detail: {@code number IT}, {@code imsi} or {@code text u\d+}.
 *
 * @param detail the country of a number, or the pattern of a text; otherwise empty
 */
public record IdKind(Type type, String detail) {
  /** That of a cluster which has stated none. */
  public static final IdKind UNSTATED = new IdKind(Type.UNSTATED, "");

  /** From this version of the cluster, its catalog and its phone key may state a kind. */
  public static final int FIRST_VERSION = Build.VERSION_7;

  /** Why a cluster takes no opt-out list yet. */
  public static final String MUST_BE_STATED =
      "the cluster must first state its kind of id: run 'throng set ids=number country=CODE', or"
          + " with ids=imsi, imei, uuid or text";

  private static final int MAX_PATTERN_LENGTH = 200;
  private static final String STATEMENT = "states the kind of id: ";

  public enum Type {
    UNSTATED,
    NUMBER,
    IMSI,
    IMEI,
    UUID,
    TEXT;

    @Override
    public String toString() {
      return Ascii.toLowerCase(name());
    }
  }

  /** Throws an {@link IllegalArgumentException} unless the detail suits the type. */
  public IdKind {
    if (type == Type.NUMBER) {
      detail = Ascii.toUpperCase(detail.strip());
      checkArgument(!detail.isEmpty(), "ids of the kind number need a country, such as IT");
      Parameters.countryProblem(detail)
          .ifPresent(
              problem -> {
                throw new IllegalArgumentException(problem);
              });
    } else if (type == Type.TEXT) {
      checkPattern(detail);
    } else {
      checkArgument(detail.isEmpty(), "ids of the kind %s take no country or pattern", type);
    }
  }

  private static void checkPattern(String pattern) {
    checkArgument(
        pattern.length() <= MAX_PATTERN_LENGTH,
        "id-pattern can have at most %s characters",
        MAX_PATTERN_LENGTH);
    try {
      Pattern.compile(pattern);
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "id-pattern is no regular expression: " + e.getDescription(), e);
    }
  }

  /**
   * From an operator's options, each of which may be empty. A country or pattern implies a type.
   */
  public static IdKind of(String ids, String country, String pattern) {
    Type implied =
        !country.isEmpty() ? Type.NUMBER : !pattern.isEmpty() ? Type.TEXT : Type.UNSTATED;
    Type type = ids.isEmpty() ? implied : typeNamed(ids);
    checkArgument(
        ids.isEmpty() || type != Type.UNSTATED, "ids must be number, imsi, imei, uuid or text");
    checkArgument(
        country.isEmpty() || type == Type.NUMBER, "country is for ids of the kind number");
    checkArgument(pattern.isEmpty() || type == Type.TEXT, "id-pattern is for ids of the kind text");
    return new IdKind(type, country + pattern);
  }

  /**
   * A cluster's kind. A catalog of any version can carry a {@link #statement} in its audit trail.
   * The part outlasts the trail, and a country is older than both. An {@link IdKindChoice} outlasts
   * a restore.
   */
  public static IdKind of(Parameters parameters, Catalog catalog) {
    IdKind kept =
        IdKindChoice.of(catalog).map(IdKindChoice::kind).orElse(catalog.get(CatalogPart.IDS));
    return kept.isStated() ? kept : of("", parameters.country(), "");
  }

  static Optional<IdKind> statedBy(String line) {
    try {
      return line.startsWith(STATEMENT)
          ? Optional.of(parse(line.substring(STATEMENT.length())))
          : Optional.empty();
    } catch (IllegalArgumentException malformed) {
      // An operator's notes are free text, and one of them must not stop the proxies.
      return Optional.empty();
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static IdKind parse(String text) {
    String[] words = text.split(" ", 2);
    return new IdKind(typeNamed(words[0]), words.length == 1 ? "" : words[1]);
  }

  private static Type typeNamed(String name) {
    return Enums.getIfPresent(Type.class, Ascii.toUpperCase(name.strip()))
        .toJavaUtil()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "ids must be number, imsi, imei, uuid or text, not " + name));
  }

  public boolean isStated() {
    return type != Type.UNSTATED;
  }

  /** Empty unless the ids are numbers. */
  public String country() {
    return type == Type.NUMBER ? detail : "";
  }

  /** A pattern only narrows which texts are taken, and changes no hash. */
  public IdKind withoutPattern() {
    return new IdKind(type, country());
  }

  /** The line of the audit trail that gives a cluster this kind. */
  public String statement() {
    return STATEMENT + this;
  }

  @JsonValue
  @Override
  public String toString() {
    return detail.isEmpty() ? type.toString() : type + " " + detail;
  }
}
