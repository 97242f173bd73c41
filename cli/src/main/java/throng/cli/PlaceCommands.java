package throng.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cli.places.PlaceFile;
import throng.cli.places.PlaceOptions;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.PlaceAdmin;
import throng.cluster.folder.PlaceDefinition;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Place;

/** {@code throng place}. */
@Command(
    name = "place",
    description = "Add, retire and list the places whose different visitors are counted.",
    subcommands = {PlaceCommands.Add.class, PlaceCommands.Retire.class, PlaceCommands.Show.class})
final class PlaceCommands {
  @Command(name = "add", description = "Count new places, from the next free 5-minute slot.")
  static final class Add extends ClusterCommand {
    @Parameters(
        paramLabel = "FILE",
        description = "GeoJSON Features with names, CSV with name, lat and lon, or a GTFS feed.")
    private Path file;

    @Mixin private PlaceOptions options;

    @Option(names = "--dry-run", description = "Show what would be added, and change nothing.")
    private boolean dryRun;

    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        Catalog catalog = admin.catalog();
        Map<String, PlaceDefinition> places =
            PlaceFile.read(
                file,
                options,
                PlaceFile.newest(admin.parameters(), catalog),
                admin.sheets().places(catalog),
                catalog.get(CatalogPart.CLUSTER_VERSION));
        PlaceAdmin change = new PlaceAdmin(admin);
        print(output, dryRun ? change.tryOut(places) : change.add(places));
        if (dryRun) {
          OutputOption.note(
              "Nothing was changed. Without --dry-run, this adds " + places.size() + ".");
        }
      }
    }
  }

  @Command(name = "retire", description = "Stop counting a place. Its past counts stay.")
  static final class Retire extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The place's name or id.")
    private String name;

    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        print(output, List.of(new PlaceAdmin(admin).retire(name)));
      }
    }
  }

  @Command(name = "list", description = "List the places, and when each is counted.")
  static final class Show extends ClusterCommand {
    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        print(output, admin.sheets().places(admin.catalog()));
      }
    }
  }

  private static void print(OutputOption output, List<Place> places) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    Table table = new Table("PLACE", "FROM", "UNTIL", "MIN STAY", "ID");
    for (Place place : places) {
      Optional<String> from = start(place.fromSlot());
      Optional<String> until = start(place.untilSlot());
      String minStay = Durations.text(place.minStayMillis());
      json.addObject()
          .put("id", place.publicId())
          .put("name", place.name())
          .put("from", from.orElse(null))
          .put("until", until.orElse(null))
          .put("min_stay", minStay);
      table.add(place.name(), from.orElse("the start"), until.orElse("-"), minStay, place.code());
    }
    output.print(json, table.toString());
  }

  static Optional<String> start(long slot) {
    return slot == Place.ALWAYS || slot == Place.FOREVER
        ? Optional.empty()
        : Optional.of(Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS).toString());
  }
}
