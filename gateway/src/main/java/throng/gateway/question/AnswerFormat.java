package throng.gateway.question;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import throng.net.http.Request;
import throng.net.http.Response;

/** The form of an answer, as a request asks for it in its address or its {@code Accept} header. */
public enum AnswerFormat {
  JSON("application/json"),
  CSV("text/csv"),
  GEOJSON("application/geo+json"),
  EVENTS("text/event-stream");

  private static final String PARAMETER = "format";
  private static final Splitter RANGES = Splitter.on(',').omitEmptyStrings().trimResults();
  private static final Splitter PARTS = Splitter.on(';').trimResults();

  /** How much a client wants a form. At equal quality, the one that it names first wins. */
  private record Preference(double quality, int position) {
    boolean beats(Preference other) {
      return quality > other.quality
          || (quality > 0 && quality == other.quality && position < other.position);
    }
  }

  private final String mediaType;

  AnswerFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  /** An answer in this form. */
  public Response response(byte[] body) {
    return Response.of(
        200, mediaType + (mediaType.startsWith("text/") ? "; charset=utf-8" : ""), body);
  }

  /**
   * Which of a route's forms is asked for; the first is its default. Throws a {@link Problem} for a
   * form that it lacks, and for any other parameter, which would otherwise be ignored.
   */
  public static AnswerFormat of(Request request, List<AnswerFormat> offered) {
    return of(request, offered, Set.of());
  }

  /** The same for a route that has some parameters of its own. */
  public static AnswerFormat of(Request request, List<AnswerFormat> offered, Set<String> own) {
    request.query().forEach((name, values) -> checkParameter(name, values, own));
    String name = request.parameter(PARAMETER);
    if (name == null) {
      return accepted(request, offered);
    }
    return offered.stream()
        .filter(format -> format.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() -> lacking(PARAMETER, offered));
  }

  private static void checkParameter(String name, List<String> values, Set<String> own) {
    if (!name.equals(PARAMETER) && !own.contains(name)) {
      throw Problem.invalid(
          Fields.shorten(name),
          own.isEmpty()
              ? "no such parameter; the address takes only 'format', and a question goes in the body"
              : "no such parameter; the address takes only "
                  + String.join(", ", new TreeSet<>(own))
                  + " and format");
    }
    if (values.size() > 1) {
      throw Problem.invalid(name, "is given more than once");
    }
  }

  /** A header that names no form of ours is disregarded, as RFC 9110 allows. */
  private static AnswerFormat accepted(Request request, List<AnswerFormat> offered) {
    AnswerFormat best = offered.get(0);
    String header = request.header("Accept");
    if (header == null || header.equals("*/*") || header.equals(best.mediaType)) {
      return best;
    }
    List<String> ranges =
        RANGES.splitToList(Ascii.toLowerCase(String.join(",", request.headers().getAll("Accept"))));
    for (AnswerFormat format : offered) {
      best = format.preference(ranges).beats(best.preference(ranges)) ? format : best;
    }
    if (best.preference(ranges).quality == 0) {
      for (AnswerFormat other : values()) {
        if (other.preference(ranges).quality > 0) {
          throw lacking("Accept", offered);
        }
      }
    }
    return best;
  }

  /** The most specific range that matches decides. */
  private Preference preference(List<String> ranges) {
    String wildcard = mediaType.substring(0, mediaType.indexOf('/')) + "/*";
    for (String wanted : List.of(mediaType, wildcard, "*/*")) {
      for (int i = 0; i < ranges.size(); i++) {
        List<String> parts = PARTS.splitToList(ranges.get(i));
        if (parts.get(0).equals(wanted)) {
          // What is named comes before what only a wildcard covers.
          return new Preference(quality(parts), wanted.equals(mediaType) ? i : ranges.size());
        }
      }
    }
    return new Preference(0, ranges.size());
  }

  private static double quality(List<String> parts) {
    for (String part : parts) {
      Double quality = part.startsWith("q=") ? Doubles.tryParse(part.substring(2)) : null;
      if (quality != null) {
        return quality;
      }
    }
    return 1;
  }

  private static Problem lacking(String field, List<AnswerFormat> offered) {
    return Problem.invalid(
        field,
        offered.stream()
            .map(format -> format.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(" or ", "must be ", " on this route")));
  }
}
