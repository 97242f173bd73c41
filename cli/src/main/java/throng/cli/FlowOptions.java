package throng.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import throng.cli.command.OutputOption;
import throng.cluster.partner.GatewayClient;
import throng.model.Json;

/** The options that {@code throng flows} and {@code throng dwell} share, and their asking. */
final class FlowOptions {
  static final String TIMES =
      "%nA time is RFC 3339, now, or relative to now, such as -6h. A local time or a date is in the cluster's time zone, or in --time-zone. An hour closes about 21 minutes after its end.";

  @Mixin private PartnerOptions partner;

  @Option(names = "--from", paramLabel = "T", description = "Default: the last closed hour or day.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "T", description = "Default: the one hour or day at --from.")
  private @Nullable String to;

  @Option(names = "--step", paramLabel = "S", description = "Give rows for each 1h, 1d, 1w or 1mo.")
  private @Nullable String step;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "For times and days, such as Europe/Rome.")
  private @Nullable String timeZone;

  @Option(
      names = "--unit",
      paramLabel = "phones|people",
      description = "Of the estimates. People need the operator's scale. Default: phones.")
  private @Nullable String unit;

  @Option(names = "--format", paramLabel = "csv", description = "Print the rows as CSV.")
  private @Nullable String format;

  @Mixin private OutputOption output;

  /** Each use of an option is a row of CSV. */
  static void putNames(ObjectNode body, String field, List<String> rows) {
    for (String row : rows) {
      ArrayNode names = body.withArrayProperty(field);
      QuestionOptions.names("--" + field, row).forEach(names::add);
    }
  }

  int ask(String path, ObjectNode body) throws IOException {
    if (format != null && (output.json() || !Ascii.equalsIgnoreCase(format, "csv"))) {
      throw new IllegalArgumentException("--format must be csv, and does not go with --json");
    }
    body.put("from", from).put("to", to).put("step", step);
    body.put("time_zone", timeZone).put("unit", unit).removeNulls();
    try {
      String answer = partner.connect().export(path, format == null ? "json" : "csv", body);
      if (format != null) {
        System.out.print(answer);
      } else {
        System.out.println(
            output.json() ? answer : FlowText.of(Json.MAPPER.readTree(answer), step != null));
      }
    } catch (GatewayClient.Refusal refusal) {
      if (output.json()) {
        System.out.println(refusal.body());
      }
      throw refusal;
    }
    return ExitCode.OK;
  }
}
