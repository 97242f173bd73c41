package throng.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import throng.model.Json;

/** {@code throng flows}. */
@Command(
    name = "flows",
    description = "Ask a gateway where trips began and ended.",
    footer = FlowOptions.TIMES)
final class FlowsCommand implements Callable<Integer> {
  @Option(
      names = {"--origins", "--origin"},
      paramLabel = "A,B",
      description =
          "Ids of the level, or flow places. Default: '*', all of the level. 'place:*' is all flow places.")
  private List<String> origins = List.of();

  @Option(
      names = {"--destinations", "--destination"},
      paramLabel = "A,B",
      description = "Likewise. From a place, trips are counted only to other places.")
  private List<String> destinations = List.of();

  @Option(
      names = "--level",
      paramLabel = "zone|group|region",
      description = "Zones are counted by the day, and the others by the hour. Default: group.")
  private @Nullable String level;

  @Mixin private FlowOptions question;

  @Override
  public Integer call() throws IOException {
    ObjectNode body = Json.MAPPER.createObjectNode().put("level", level);
    FlowOptions.putNames(body, "origins", origins);
    FlowOptions.putNames(body, "destinations", destinations);
    return question.ask("/v1/flows", body);
  }
}
