package throng.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.locationtech.jts.geom.Geometry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cli.places.ExclusionFile;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ExclusionAdmin;
import throng.index.area.ExcludedGround;
import throng.index.area.GeoJson;
import throng.index.geometry.Figure;
import throng.model.Bounds;
import throng.model.CatalogPart;
import throng.model.Exclusion;
import throng.model.Json;

/** {@code throng exclusion}. */
@Command(
    name = "exclusion",
    description = "Add, list and remove ground where nobody is counted.",
    subcommands = {
      ExclusionCommands.Add.class,
      ExclusionCommands.Show.class,
      ExclusionCommands.Remove.class
    })
final class ExclusionCommands {
  @Command(
      name = "add",
      description =
          "Exclude ground from the next free 5-minute slot, with a margin, widened to whole cells.",
      footer =
          "%nPartners see where it is, but not its name. Whoever runs a storage server or a"
              + " gateway can read both.")
  static final class Add extends ClusterCommand {
    @Mixin private ExclusionFile file;

    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        Bounds served = admin.catalog().rulesAt(admin.parameters(), Long.MAX_VALUE).bounds();
        print(output, new ExclusionAdmin(admin).add(file.read(served)));
      }
    }
  }

  @Command(name = "list", description = "List the exclusions, and when each holds.")
  static final class Show extends ClusterCommand {
    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        print(
            output,
            admin.catalog().get(CatalogPart.EXCLUSIONS).stream()
                .filter(each -> each.dropped() == null)
                .toList());
      }
    }
  }

  @Command(
      name = "remove",
      description = "Count phones there again, from the next free slot. The past stays excluded.")
  static final class Remove extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The exclusion.")
    private String name;

    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        print(output, new ExclusionAdmin(admin).remove(name));
      }
    }
  }

  private static void print(OutputOption output, List<Exclusion> exclusions) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    Table table = new Table("EXCLUSION", "FROM", "UNTIL", "SQUARE METRES");
    for (Exclusion exclusion : exclusions) {
      Optional<String> from = PlaceCommands.start(exclusion.fromSlot());
      Optional<String> until = PlaceCommands.start(exclusion.untilSlot());
      Geometry shape = ExcludedGround.shapeOf(exclusion);
      long area = Math.round(Figure.of(shape).squareMetres());
      json.addObject()
          .put("name", exclusion.name())
          .put("from", from.orElse(null))
          .put("until", until.orElse(null))
          .put("removed", !exclusion.stands())
          .put("square_metres", area)
          .set("geometry", GeoJson.write(shape));
      table.add(
          exclusion.name(),
          from.orElse("the start"),
          until.orElse(exclusion.stands() ? "-" : "the start"),
          String.valueOf(area));
    }
    output.print(json, table.toString());
  }
}
