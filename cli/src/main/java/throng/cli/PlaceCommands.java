package throng.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cli.places.PlaceFile;
import throng.cli.places.PlaceOptions;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.FlowAdmin;
import throng.cluster.admin.PlaceAdmin;
import throng.cluster.folder.PlaceDefinition;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Place;
import throng.model.PlaceSheet;
import throng.model.flows.FlowSettings;

/** {@code throng place}. */
@Command(
    name = "place",
    description = "Add, retire and list the places whose different visitors are counted.",
    subcommands = {
      PlaceCommands.Add.class,
      PlaceCommands.Retire.class,
      PlaceCommands.Flows.class,
      PlaceCommands.GiveUp.class,
      PlaceCommands.Show.class
    })
final class PlaceCommands {
  @Command(name = "add", description = "Count new places, from the next free 5-minute slot.")
  static final class Add extends ClusterCommand {
    @Parameters(
        paramLabel = "FILE",
        description = "GeoJSON Features with names, CSV with name, lat and lon, or a GTFS feed.")
    private Path file;

    @Mixin private PlaceOptions options;

    @Option(names = "--flows", description = "Make them flow places, from the next local midnight.")
    private boolean flows;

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
        List<Place> added = dryRun ? change.tryOut(places, flows) : change.add(places, flows);
        Catalog changed = dryRun ? catalog : admin.catalog();
        print(output, added, flows ? place -> true : isFlowPlace(changed));
        if (dryRun) {
          OutputOption.note(
              "Nothing was changed. Without --dry-run, this adds " + places.size() + ".");
        } else if (flows) {
          OutputOption.note(ZoneCommands.text(changed));
          ZoneCommands.noteIfOff(changed);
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
        print(output, List.of(new PlaceAdmin(admin).retire(name)), isFlowPlace(admin.catalog()));
      }
    }
  }

  @Command(
      name = "flows",
      description = "Count flows and dwell times at places, from the next local midnight.")
  static final class Flows extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "A place's name or id.")
    private List<String> names = List.of();

    @Option(names = "--all", description = "Every place that is not retired.")
    private boolean all;

    @Option(names = "--off", description = "Make them ordinary places again.")
    private boolean off;

    @Override
    public void run() throws IOException {
      checkArgument(all == names.isEmpty(), "give either places' names or --all");
      try (AdminClient admin = AdminClient.open(dir())) {
        List<String> chosen =
            all
                ? admin.sheets().places(admin.catalog()).stream()
                    .filter(place -> place.untilSlot() == Place.FOREVER)
                    .map(Place::publicId)
                    .toList()
                : names;
        Catalog catalog = new FlowAdmin(admin).mark(chosen, !off);
        System.out.println(ZoneCommands.text(catalog));
        ZoneCommands.noteIfOff(catalog);
      }
    }
  }

  @Command(
      name = "give-up",
      description =
          "Give up the places whose outlines are lost, for good, so that the others are counted again.")
  static final class GiveUp extends ClusterCommand {
    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        int places = new PlaceAdmin(admin).giveUp().stream().mapToInt(PlaceSheet::places).sum();
        System.out.println(
            "Gave up "
                + places
                + " places. 'throng place list' shows those that are left; add the others again.");
      }
    }
  }

  @Command(name = "list", description = "List the places, and when each is counted.")
  static final class Show extends ClusterCommand {
    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        Catalog catalog = admin.catalog();
        print(output, admin.sheets().places(catalog), isFlowPlace(catalog));
      }
    }
  }

  private static Predicate<Place> isFlowPlace(Catalog catalog) {
    Set<Integer> ids = FlowSettings.newest(catalog).places();
    return place -> ids.contains(place.id());
  }

  private static void print(OutputOption output, List<Place> places, Predicate<Place> flows) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    String marks = places.stream().anyMatch(flows) ? "FLOWS" : "";
    Table table = new Table("PLACE", "FROM", "UNTIL", "MIN STAY", marks, "ID");
    for (Place place : places) {
      Optional<String> from = start(place.fromSlot());
      Optional<String> until = start(place.untilSlot());
      String minStay = Durations.text(place.minStayMillis());
      json.addObject()
          .put("id", place.publicId())
          .put("name", place.name())
          .put("from", from.orElse(null))
          .put("until", until.orElse(null))
          .put("min_stay", minStay)
          .put("flows", flows.test(place));
      table.add(
          place.name(),
          from.orElse("the start"),
          until.orElse("-"),
          minStay,
          flows.test(place) ? "yes" : "",
          place.code());
    }
    output.print(json, table.toString());
  }

  static Optional<String> start(long slot) {
    return slot == Place.ALWAYS || slot == Place.FOREVER
        ? Optional.empty()
        : Optional.of(Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS).toString());
  }
}
