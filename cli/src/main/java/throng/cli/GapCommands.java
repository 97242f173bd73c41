package throng.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.GapAdmin;
import throng.model.Epochs;
import throng.model.Gap;
import throng.model.Json;

/** {@code throng gap}. */
@Command(
    name = "gap",
    description = "List the hours that storage has lost, and declare them gaps.",
    subcommands = {GapCommands.Show.class, GapCommands.Declare.class, GapCommands.EndRestore.class})
final class GapCommands {
  @Command(name = "list", description = "List the hours with no copy left, and the declared gaps.")
  static final class Show extends ClusterCommand {
    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        GapAdmin.Listing listing = new GapAdmin(admin).list();
        print(output, listing.hours(), admin.parameters().epochs());
        listing.caveats().forEach(caveat -> OutputOption.note("this list may change: " + caveat));
      }
    }
  }

  @Command(
      name = "declare",
      description = "Give up what is lost of an hour, for good, so that counts over it work again.")
  static final class Declare extends ClusterCommand {
    @Parameters(paramLabel = "HOUR", arity = "1..*", description = "A time in the hour (RFC 3339).")
    private List<Instant> hours;

    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        GapAdmin.Listing declared = new GapAdmin(admin).declare(hours);
        print(output, declared.hours(), admin.parameters().epochs());
        OutputOption.noteUnreached(declared.caveats());
      }
    }
  }

  @Command(
      name = "end-restore",
      description =
          "Give up a restore whose backup is gone, so that the rest can be declared gaps.")
  static final class EndRestore extends ClusterCommand {
    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        new GapAdmin(admin).endRestore();
        System.out.println("No restore is under way. See 'throng gap list'.");
      }
    }
  }

  private static void print(OutputOption output, List<GapAdmin.Hour> hours, Epochs epochs) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    Table table = new Table("HOUR", "STATE", "FROM", "TO");
    for (GapAdmin.Hour hour : hours) {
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
