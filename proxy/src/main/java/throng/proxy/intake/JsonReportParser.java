package throng.proxy.intake;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.client.FeedSource;
import throng.client.Remains;
import throng.client.Report;
import throng.client.input.FlatJson;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportTimes;
import throng.model.Json;
import throng.model.JsonInput;

/** Reads the body of {@code POST /v1/reports}. That is slow enough to be done off the loop. */
final class JsonReportParser {
  /** More than the 2 MiB of a body can hold, unless they are not reports. */
  static final int MAX_REPORTS = 40_000;

  /** Bounds the tree, since a few bytes of text can make a far larger node. */
  private static final int MAX_TOKENS = 12 * MAX_REPORTS;

  private static final JsonInput INPUT = JsonInput.upTo(MAX_TOKENS);

  private static final Set<String> BODY_MEMBERS = Set.of("reports", "source", "part", "received");

  /** More than a report can have, so one of these is refused and the rest need no look. */
  private static final int MAX_MEMBERS = 32;

  /** Placing a set of names costs far more than reading a report. */
  private static final int MAX_LAYOUTS = 256;

  /**
   * Unless its {@code status} is 200, {@code problem} says why a body is refused. It then has rows
   * only if its reports and its declaration could all be read.
   */
  record Body(int status, String problem, List<Row> rows, Declaration declaration) {}

  /**
   * What a body says beside its reports.
   *
   * @param received how many reports its client received for it, with those that it left out; null
   *     if it does not say
   */
  record Declaration(FeedSource source, @Nullable Long received) {
    static final Declaration NONE = new Declaration(FeedSource.DEFAULT, null);
  }

  /**
   * A report, and what is wrong with it, if anything. An invalid one has what could be read of it,
   * and otherwise an empty phone, {@link Remains#NO_TIME} and NaN.
   */
  record Row(Report report, boolean valid, String problem) {
    long timeMillis() {
      return report.timeMillis();
    }
  }

  private static final Body TOO_LARGE =
      new Body(
          413,
          "the body has too many values, or one that is too long; send at most "
              + MAX_REPORTS
              + " reports",
          List.of(),
          Declaration.NONE);

  private JsonReportParser() {}

  static Body read(byte[] bytes) {
    Body body = readFlat(bytes);
    return body == null ? readTree(bytes) : body;
  }

  /**
   * What {@link #readTree} gives for a sound body of flat reports, with no tree; otherwise null.
   */
  @SuppressWarnings("ReferenceEquality") // The list is the same until the names change.
  static @Nullable Body readFlat(byte[] bytes) {
    FlatJson json = new FlatJson();
    json.turnTo(bytes);
    int start = json.after(0, '{') == FlatJson.NOT_FLAT ? -1 : startOfReports(bytes);
    Map<List<String>, ReportLayout> layouts = new HashMap<>();
    ReportTimes times = new ReportTimes(null);
    List<Row> rows = new ArrayList<>();
    List<String> names = null;
    Members members = null;
    // The body has its braces, the array's brackets, and a name and a value for each member.
    int tokens = 4 + 2 * BODY_MEMBERS.size();
    int end = FlatJson.NOT_FLAT;
    for (int at = json.after(start, '['); at != FlatJson.NOT_FLAT; at = json.after(end, ',')) {
      end = json.read(at);
      tokens += 2 + 2 * json.names().size();
      if (end == FlatJson.NOT_FLAT || tokens > MAX_TOKENS || rows.size() == MAX_REPORTS) {
        return null;
      }
      if (members == null || json.names() != names) {
        names = json.names();
        try {
          ReportLayout layout = layouts.computeIfAbsent(names, JsonReportParser::layout);
          members = new Members(layout, member -> node(json, member), times);
        } catch (IllegalArgumentException e) {
          return null;
        }
      }
      if (layouts.size() > MAX_LAYOUTS) {
        return null;
      }
      rows.add(members.row());
    }
    if (json.after(end, ']') == FlatJson.NOT_FLAT) {
      return null;
    }
    Body rest =
        readTree(
            Bytes.concat(
                Arrays.copyOf(bytes, start + 1), Arrays.copyOfRange(bytes, end, bytes.length)));
    Long received = rest.declaration.received;
    return rest.status == 200 && (received == null || received >= rows.size())
        ? new Body(200, "", rows, rest.declaration)
        : null;
  }

  /** The place of the array's bracket; negative if it is not the first member that is no scalar. */
  private static int startOfReports(byte[] bytes) {
    try (JsonParser body = Json.MAPPER.createParser(bytes)) {
      body.nextToken();
      for (int i = 0; i < BODY_MEMBERS.size() && body.nextFieldName() != null; i++) {
        if (body.nextToken().isStructStart()) {
          return body.currentName().equals("reports")
              ? (int) body.currentTokenLocation().getByteOffset()
              : -1;
        }
      }
      return -1;
    } catch (IOException e) {
      return -1;
    }
  }

  private static JsonNode node(FlatJson json, int member) {
    return switch (json.kind(member)) {
      case TEXT -> TextNode.valueOf(json.text(member));
      case WHOLE -> LongNode.valueOf(json.whole(member));
      case FRACTION -> DoubleNode.valueOf(json.number(member));
      case NULL -> NullNode.getInstance();
      case BOOLEAN -> BooleanNode.valueOf(Boolean.parseBoolean(json.text(member)));
    };
  }

  static Body readTree(byte[] bytes) {
    JsonNode body;
    try {
      body = INPUT.read(bytes);
    } catch (JsonInput.Malformed e) {
      return e.tooLarge() ? TOO_LARGE : refusal(String.valueOf(e.getMessage()));
    }
    FeedSource source;
    try {
      source =
          body.hasNonNull("source") ? FeedSource.named(text(body, "source")) : FeedSource.DEFAULT;
    } catch (IllegalArgumentException e) {
      return refusal(String.valueOf(e.getMessage()));
    }
    Body read = read(body, source);
    return read.status == 200 || !read.rows.isEmpty()
        ? read
        : new Body(read.status, read.problem, List.of(), new Declaration(source, null));
  }

  private static Body read(JsonNode body, FeedSource source) {
    JsonNode reports = body.path("reports");
    if (!reports.isArray()) {
      return refusal("the body must be JSON with a `reports` array");
    }
    Body read;
    try {
      Declaration declaration = declaration(body, source, reports.size());
      read = reports.size() > MAX_REPORTS ? TOO_LARGE : rows(reports, declaration);
    } catch (IllegalArgumentException e) {
      read = refusal(String.valueOf(e.getMessage()));
    }
    for (String name : names(body)) {
      if (!BODY_MEMBERS.contains(name)) {
        String problem = "the body has an unknown member, " + ReportLayout.quoted(name);
        return new Body(400, problem, read.rows, read.declaration);
      }
    }
    return read;
  }

  private static Declaration declaration(JsonNode body, FeedSource whole, int reports) {
    FeedSource source = body.hasNonNull("part") ? whole.part(text(body, "part")) : whole;
    if (!body.hasNonNull("received")) {
      return new Declaration(source, null);
    }
    JsonNode received = body.path("received");
    if (!received.canConvertToExactIntegral()
        || !received.canConvertToInt()
        || received.intValue() < reports) {
      throw new IllegalArgumentException(
          "`received` must be a whole number under 2^31, and count all %d reports of the body"
              .formatted(reports));
    }
    return new Declaration(source, received.longValue());
  }

  private static String text(JsonNode body, String name) {
    if (!body.path(name).isTextual()) {
      throw new IllegalArgumentException("`" + name + "` must be text");
    }
    return body.path(name).textValue();
  }

  private static Body rows(JsonNode reports, Declaration declaration) {
    Map<List<String>, ReportLayout> layouts = new HashMap<>();
    ReportTimes times = new ReportTimes(null);
    List<Row> rows = new ArrayList<>(reports.size());
    List<String> names = List.of();
    for (JsonNode report : reports) {
      names = hasJust(names, report) ? names : names(report);
      ReportLayout layout;
      try {
        layout = layouts.computeIfAbsent(names, JsonReportParser::layout);
      } catch (IllegalArgumentException e) {
        return refusal("reports[" + rows.size() + "]: " + e.getMessage());
      }
      if (layouts.size() > MAX_LAYOUTS) {
        return refusal("the reports name their members in more than " + MAX_LAYOUTS + " ways");
      }
      rows.add(new Members(layout, Lists.transform(names, report::get)::get, times).row());
    }
    return new Body(200, "", rows, declaration);
  }

  /** Nearly every report has the names of the one before, which need not be sorted again. */
  private static boolean hasJust(List<String> names, JsonNode object) {
    boolean same = object.isObject() && object.size() == names.size();
    for (int i = 0; same && i < names.size(); i++) {
      same = object.has(names.get(i));
    }
    return same;
  }

  private static List<String> names(JsonNode object) {
    return Streams.stream(object.fieldNames()).limit(MAX_MEMBERS).sorted().toList();
  }

  private static ReportLayout layout(List<String> names) {
    ReportLayout layout = new ReportLayout(names, ReportLayout.Choices.NONE);
    if (!layout.doubts().isEmpty()) {
      throw new IllegalArgumentException(layout.doubts().get(0).cause());
    }
    if (!layout.unused().isEmpty()) {
      throw new IllegalArgumentException(
          "unknown member %s; a report has %s"
              .formatted(
                  ReportLayout.quoted(names.get(layout.unused().get(0))), ReportField.OF_A_FIX));
    }
    return layout;
  }

  private static Body refusal(String problem) {
    return new Body(400, problem, List.of(), Declaration.NONE);
  }

  private record Members(ReportLayout layout, IntFunction<JsonNode> values, ReportTimes times) {
    Row row() {
      try {
        Report report =
            new Report(
                phone(),
                time(),
                number(ReportField.LAT),
                number(ReportField.LON),
                number(ReportField.SPEED),
                number(ReportField.HEADING),
                number(ReportField.ACCURACY));
        boolean impossible =
            Report.impossibleSpeed(report.speed()) || Report.impossibleHeading(report.heading());
        return new Row(
            report,
            true,
            impossible ? "its speed or heading is impossible, so it counts as still" : "");
      } catch (IllegalArgumentException e) {
        Report remains =
            new Report(
                orElse(this::phone, ""),
                orElse(this::time, Remains.NO_TIME),
                orElse(() -> number(ReportField.LAT), Double.NaN),
                orElse(() -> number(ReportField.LON), Double.NaN),
                Double.NaN,
                Double.NaN,
                orElse(() -> number(ReportField.ACCURACY), Double.NaN));
        return new Row(remains, false, String.valueOf(e.getMessage()));
      }
    }

    private static <T> T orElse(Supplier<T> value, T unread) {
      try {
        return value.get();
      } catch (IllegalArgumentException e) {
        return unread;
      }
    }

    private JsonNode get(ReportField field) {
      return layout.has(field) ? values.apply(layout.index(field)) : MissingNode.getInstance();
    }

    private String phone() {
      JsonNode phone = get(ReportField.PHONE);
      boolean whole = phone.isDouble() && phone.canConvertToExactIntegral();
      if (!phone.isTextual() && !phone.isIntegralNumber() && !whole) {
        throw new IllegalArgumentException("phone must be text");
      }
      // As a CSV has it, so that one too long to be exact is refused alike.
      return whole ? phone.bigIntegerValue() + ".0" : phone.asText();
    }

    private long time() {
      JsonNode time = get(ReportField.TIME);
      // A double holds today's seconds to better than a microsecond, so this is what was written.
      String text =
          time.isDouble() && Double.isFinite(time.doubleValue())
              ? time.decimalValue().setScale(6, RoundingMode.HALF_EVEN).toPlainString()
              : time.asText();
      try {
        return times.millis(text);
      } catch (DateTimeException e) {
        throw new IllegalArgumentException("time " + e.getMessage(), e);
      }
    }

    private double number(ReportField field) {
      JsonNode value = get(field);
      if (!field.required() && (value.isMissingNode() || value.isNull())) {
        return Double.NaN;
      }
      if (!value.isNumber()) {
        throw new IllegalArgumentException(field + " must be a number");
      }
      return layout.convert(field, value.doubleValue());
    }
  }
}
