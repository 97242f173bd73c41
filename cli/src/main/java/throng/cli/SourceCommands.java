package throng.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.Inputs;
import throng.cli.command.OutputOption;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.SourceAdmin;
import throng.index.area.GeoJson;
import throng.model.Durations;
import throng.model.LocalPaths;
import throng.model.Source;

/** {@code throng source}. */
@Command(
    name = "source",
    description = "Show which sources of reports are complete, set their limits, and retire them.",
    subcommands = {
      SourceCommands.Show.class,
      SourceCommands.Set.class,
      SourceCommands.Retire.class
    })
final class SourceCommands {
  @Command(name = "list", description = "List the sources, and why any is not complete.")
  static final class Show extends ClusterCommand {
    @Mixin private OutputOption output;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        SourceListing sources = new SourceListing(new SourceAdmin(admin).list(), admin.catalog());
        output.print(sources.json(), sources.text());
      }
    }
  }

  @Command(name = "set", description = "Add a source, or change its limits, from the next epoch.")
  static final class Set extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The source.")
    private String name;

    @Parameters(
        index = "1..*",
        paramLabel = "SETTING=VALUE",
        description = "Such as max-delay=30s, min-phones=5000, area=town.geojson or area=none.")
    private List<String> assignments = new ArrayList<>();

    @Override
    public void run() throws IOException {
      Function<Source, Source> edit = Function.identity();
      for (String assignment : assignments) {
        edit = edit.andThen(edit(Assignment.parse(assignment, "max-delay=30s")));
      }
      try (AdminClient admin = AdminClient.open(dir())) {
        Source source = new SourceAdmin(admin).set(name, edit::apply);
        System.out.printf(
            "Source %s: max-delay=%s min-phones=%d area=%s%n",
            name,
            Durations.text(source.maxDelayMillis()),
            source.minPhones(),
            SourceListing.areaWord(source));
      }
    }

    private static Function<Source, Source> edit(Assignment setting) throws IOException {
      return switch (setting.name()) {
        case "max-delay" -> {
          long millis = Durations.parse(setting.value()).toMillis();
          yield old -> old.withMaxDelay(millis);
        }
        case "min-phones" -> {
          int phones = Values.whole(setting.value());
          yield old -> old.withMinPhones(phones);
        }
        case "area" -> {
          String area =
              setting.value().equals("none") ? null : area(LocalPaths.parse(setting.value()));
          yield old -> old.withArea(area);
        }
        default ->
            throw new IllegalArgumentException(
                "'%s' can't be set: only max-delay, min-phones and area can"
                    .formatted(setting.name()));
      };
    }

    private static String area(Path file) throws IOException {
      return GeoJson.shape(Inputs.json(file), file.toString()).toText();
    }
  }

  @Command(name = "retire", description = "End a source that is gone for good.")
  static final class Retire extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The source.")
    private String name;

    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        new SourceAdmin(admin).retire(name);
      }
      System.out.println("Retired " + name + ". From the next epoch, its phones are not missed.");
    }
  }
}
