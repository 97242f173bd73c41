package throng.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import throng.model.Json;

/** {@code throng dwell}. */
@Command(
    name = "dwell",
    description = "Ask a gateway how long visits to flow places lasted.",
    footer = FlowOptions.TIMES)
final class DwellCommand implements Callable<Integer> {
  @Option(
      names = {"--places", "--place"},
      paramLabel = "A,B",
      description = "Names or ids of flow places. Default: '*', all of them.")
  private List<String> places = List.of();

  @Mixin private FlowOptions question;

  @Override
  public Integer call() throws IOException {
    ObjectNode body = Json.MAPPER.createObjectNode();
    FlowOptions.putNames(body, "places", places);
    return question.ask("/v1/dwell", body);
  }
}
