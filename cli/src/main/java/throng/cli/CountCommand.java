package throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import throng.cli.command.OutputOption;
import throng.cluster.partner.GatewayClient;
import throng.cluster.partner.ResumingWatch;
import throng.cluster.partner.WatchStream;
import throng.model.Json;

/** {@code throng count}. */
@Command(
    name = "count",
    description = "Ask a gateway how many people were, or will be, in an area.",
    footer =
        "%nA time is RFC 3339, now, or relative to now, such as -1h or +15m. A local time or a date is in the cluster's time zone, or in --time-zone.")
final class CountCommand implements Callable<Integer> {
  @Mixin private PartnerOptions partner;
  @Mixin private CountOptions question;

  @Option(
      names = "--format",
      paramLabel = "csv|geojson",
      description = "Print the gateway's answer in this form. Default for --grid: csv.")
  private @Nullable String format;

  @Option(
      names = "--watch",
      description = "Print a line for each place in each epoch, until stopped.")
  private boolean watch;

  @Option(
      names = "--above",
      paramLabel = "N",
      description = "Watch, and print only when an estimate crosses N or can't be given.")
  private @Nullable Long above;

  @Option(
      names = "--after",
      paramLabel = "EPOCH",
      description = "Watch, from the epoch after the one that starts then, in RFC 3339.")
  private String after = "";

  @Mixin private OutputOption output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean watching = watch || above != null || !after.isEmpty();
    if (format != null && (output.json() || watching)) {
      throw new IllegalArgumentException("--format goes with neither --json nor a watch");
    }
    if (question.isInColumns() && !output.json()) {
      throw new IllegalArgumentException("--columns needs --json");
    }
    if (watching && question.isGrid()) {
      throw new IllegalArgumentException("a --grid can't be watched");
    }
    ObjectNode body = question.body();
    try {
      if (watching) {
        ResumingWatch.run(
            partner::connect,
            body.put("above", above).removeNulls(),
            /* proved= */ false,
            new Printing());
      } else {
        ask(body);
      }
    } catch (GatewayClient.Refusal refusal) {
      if (output.json()) {
        System.out.println(refusal.body());
      }
      throw refusal;
    }
    return ExitCode.OK;
  }

  private void ask(JsonNode body) throws IOException {
    GatewayClient gateway = partner.connect();
    if (format != null || (question.isGrid() && !output.json())) {
      String text = gateway.export(question.path(), format(), body);
      System.out.print(text.endsWith("\n") ? text : text + "\n");
    } else if (question.isGrid() || question.isBatch()) {
      String json = gateway.export(question.path(), "json", body);
      System.out.println(output.json() ? json : BatchText.table(Json.MAPPER.readTree(json)));
    } else {
      JsonNode answer = gateway.count(body);
      output.print(answer, AnswerText.of(answer, partner.mayHoldBackLess()));
    }
  }

  private String format() {
    String name = format == null ? "csv" : Ascii.toLowerCase(format);
    if (!List.of("csv", "geojson", "json").contains(name)) {
      throw new IllegalArgumentException("--format: '" + format + "' is not csv or geojson");
    }
    return name;
  }

  private final class Printing extends WatchProgress {
    private String lastId = after;

    @Override
    public String lastId() {
      return lastId;
    }

    @Override
    public void event(WatchStream.Event event) {
      if (event.answer() != null) {
        output.print(event.answer(), BatchText.lines(event.id(), event.answer()));
      }
      lastId = event.id();
    }
  }
}
