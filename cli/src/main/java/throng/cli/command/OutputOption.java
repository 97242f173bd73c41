package throng.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --json} option. Results go to standard output, and all else to standard error. */
public final class OutputOption {
  @Option(names = "--json", description = "Print only JSON on standard output.")
  private boolean json;

  public boolean json() {
    return json;
  }

  public void print(JsonNode asJson, String asText) {
    System.out.println(json ? asJson.toString() : asText);
  }

  /** Progress, or a warning. */
  public static void note(String line) {
    System.err.println(line);
  }

  public static void noteUnreached(List<String> nodes) {
    if (!nodes.isEmpty()) {
      note(String.join(", ", nodes) + " did not answer, and will learn of this on return");
    }
  }
}
