package throng.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cli.places.PlaceFile;
import throng.cli.places.ZoneFile;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.FlowAdmin;
import throng.model.Catalog;
import throng.model.Json;
import throng.model.Zone;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.FlowSettings;
import throng.model.flows.ZoneTree;

/** {@code throng zone}. */
@Command(
    name = "zone",
    description = "Set and list the zones between which flows are counted.",
    subcommands = {ZoneCommands.Add.class, ZoneCommands.Show.class})
final class ZoneCommands {
  @Command(
      name = "add",
      description = "Use these zones in place of all earlier ones, from the next local midnight.")
  static final class Add extends ClusterCommand {
    @Parameters(
        paramLabel = "FILE",
        arity = "0..1",
        description = "GeoJSON Features with the properties id, group and region.")
    private @Nullable Path file;

    @Option(
        names = "--grid",
        paramLabel = "METRES",
        description = "Use squares with this side. A group is 2 of them a side, and a region 8.")
    private @Nullable Integer side;

    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      checkArgument((file == null) != (side == null), "give either a FILE or --grid");
      try (AdminClient admin = AdminClient.open(dir())) {
        var parameters = PlaceFile.newest(admin.parameters(), admin.catalog());
        checkArgument(
            side == null || side >= parameters.minCell(),
            "--grid must be at least a cell's side, %s",
            parameters.minCell());
        Zoning zoning =
            side == null
                ? ZoneFile.read(requireNonNull(file), parameters, OutputOption::note)
                : Zoning.of(ZoneGrid.over(parameters.bounds(), side));
        Catalog catalog = new FlowAdmin(admin).setZoning(zoning);
        output.print(json(catalog), text(catalog));
        noteIfOff(catalog);
      }
    }
  }

  @Command(name = "list", description = "List the newest zones, with their groups and regions.")
  static final class Show extends ClusterCommand {
    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        Catalog catalog = admin.catalog();
        Table table = new Table("ZONE", "GROUP", "REGION");
        ZoneTree.zonesOf(FlowSettings.newest(catalog).zoning())
            .forEach(zone -> table.add(zone.id(), zone.group(), zone.region()));
        output.print(json(catalog), table.toString());
        OutputOption.note(text(catalog));
      }
    }
  }

  private static JsonNode json(Catalog catalog) {
    FlowSettings settings = FlowSettings.newest(catalog);
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("flows", settings.on())
            .put("from", PlaceCommands.start(FlowAdmin.holdsFrom(catalog)).orElse(null));
    ArrayNode zones = json.putArray("zones");
    for (Zone zone : ZoneTree.zonesOf(settings.zoning())) {
      zones
          .addObject()
          .put("id", zone.id())
          .put("group", zone.group())
          .put("region", zone.region());
    }
    return json;
  }

  /** Such as {@code From 2027-01-10T23:00:00Z: flows=on, 12 zones, 3 flow places}. */
  static String text(Catalog catalog) {
    return "From %s: %s"
        .formatted(
            PlaceCommands.start(FlowAdmin.holdsFrom(catalog)).orElse("the first epoch"),
            FlowSettings.newest(catalog).text());
  }

  static void noteIfOff(Catalog catalog) {
    if (!FlowSettings.newest(catalog).on()) {
      OutputOption.note("Flows are off. 'throng set flows=on' turns them on.");
    }
  }
}
