package throng.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import throng.cluster.Gaps;
import throng.cluster.Operator;
import throng.model.Epochs;
import throng.model.Gap;
import throng.model.Json;

/** {@code throng gap}. */
@Command(
    name = "gap",
    description = "List the hours that storage has lost, and declare them gaps.",
    subcommands = {GapCommands.Show.class, GapCommands.Declare.class})
final class GapCommands {
  @Command(name = "list", description = "List the hours with no copy left, and the declared gaps.")
  static final class Show extends ClusterCommand {
    @Mixin private Output output;

    @Override
    protected void run() throws IOException {
      try (Operator operator = Operator.open(dir())) {
        Gaps.Listing listing = new Gaps(operator).list();
        print(output, listing.hours(), operator.parameters().epochs());
        listing.caveats().forEach(caveat -> Output.note("this list may change: " + caveat));
      }
    }
  }

  @Command(
      name = "declare",
      description = "Give up what is lost of an hour, for good, so that counts over it work again.")
  static final class Declare extends ClusterCommand {
    @Parameters(paramLabel = "HOUR", arity = "1..*", description = "A time in the hour (RFC 3339).")
    private List<Instant> hours;

    @Mixin private Output output;

    @Override
    protected void run() throws IOException {
      try (Operator operator = Operator.open(dir())) {
        Gaps.Listing declared = new Gaps(operator).declare(hours);
        print(output, declared.hours(), operator.parameters().epochs());
        Output.noteUnreached(declared.caveats());
      }
    }
  }

  private static void print(Output output, List<Gaps.Hour> hours, Epochs epochs) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    Table table = new Table("HOUR", "STATE", "FROM", "TO");
    for (Gaps.Hour hour : hours) {
      Gap gap = hour.gap();
      Optional<String> from =
          gap.previous() == Epochs.NONE
              ? Optional.empty()
              : Optional.of(epochs.start(gap.from()).toString());
      json.addObject()
          .put("hour", hour.start().toString())
          .put("state", hour.state().toString())
          .put("from", from.orElse(null))
          .put("to", epochs.start(gap.to()).toString());
      table.add(hour.start(), hour.state(), from.orElse("the start"), epochs.start(gap.to()));
    }
    output.print(json, hours.isEmpty() ? "No hour is known to be lost." : table.toString());
  }
}
