package throng.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import throng.bench.phones.CellEventFiles;
import throng.bench.phones.DriverClock;
import throng.bench.phones.FeedOutcome;
import throng.bench.phones.PhoneDrivers;
import throng.bench.phones.PhoneSlice;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.wire.Origin;
import throng.cluster.admin.ProgressThrottle;
import throng.cluster.folder.FolderResolver;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Parameters;
import throng.net.Settings;

/** {@code throng simulate}. */
@Command(name = "simulate", description = "Sends the reports of simulated phones to a cluster.")
public final class SimulateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--dir", paramLabel = "D", description = "The cluster's folder, or a feed's.")
  private @Nullable Path dir;

  @Option(
      names = "--cell-events",
      paramLabel = "FOLDER",
      description =
          "In place of --dir: write a network's events, which name only their cell, and its plan.")
  private @Nullable Path cellEvents;

  @Option(
      names = "--phones",
      paramLabel = "N",
      description = "Phones in the city (default: ${DEFAULT-VALUE}).")
  private int phones = 400_000;

  @Mixin private PhoneOptions options;

  @Option(
      names = "--duration",
      paramLabel = "T",
      defaultValue = "1m",
      description = "Simulated time, rounded up to whole epochs (default: ${DEFAULT-VALUE}).")
  private Duration duration;

  @Option(
      names = "--start",
      paramLabel = "TIME",
      description = {
        "When the story starts, in RFC 3339. Under the feed clock, the default is today's"
            + " --time-of-day in UTC, or the cluster's next epoch if it is past that."
            + " Under the wall clock, reports always start with the next epoch."
      })
  private @Nullable Instant start;

  @Option(
      names = "--machines",
      paramLabel = "M",
      description =
          "Machines that share the phones, each with the same --start and --processes (default: 1).")
  private int machines = 1;

  @Option(
      names = "--machine",
      paramLabel = "I",
      description = "Which of them this is, from 0 (default: 0).")
  private int machine;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "The source of its phones (default: the name of the feed's certificate).")
  private @Nullable String sourceName;

  @Option(names = "--json", description = "Print only the totals, as JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PhoneSlice slice = slice();
    if (cellEvents != null && dir == null) {
      write(slice, cellEvents);
      return 0;
    }
    if (cellEvents != null || dir == null) {
      throw new IllegalArgumentException("give either --dir D, or --cell-events FOLDER");
    }
    Path folder = FolderResolver.feed(dir);
    Parameters parameters = Settings.read(folder).parameters();
    Epochs epochs = parameters.epochs();
    boolean live = parameters.clock() == ClockSource.WALL;
    long length = PhoneOptions.epochsIn(duration, epochs, "--duration");
    options.checkServed(parameters.bounds());
    int processes = options.processes(slice);
    PhoneDrivers.check(slice, processes);
    FeedSource source = sourceName == null ? FeedSource.DEFAULT : FeedSource.named(sourceName);

    FeedOutcome total = new FeedOutcome();
    long first;
    PhoneDrivers drivers;
    // Under the feed clock, this feed holds time still until every mover has joined.
    try (Feed holder =
        Feed.connect(
            folder,
            slice.part(0, processes).partOf(source),
            (tag, epoch, verdict, sent, answered) -> {})) {
      long replayFrom = live ? Epochs.NONE : firstToReplay(epochs, holder.clockEpoch());
      drivers = PhoneDrivers.join(folder, source, slice, processes);
      first = live ? DriverClock.nextEpoch(epochs) : replayFrom;
    }
    try (drivers) {
      long opening = start == null ? epochs.startMillis(first) : start.toEpochMilli();
      Consumer<String> progress = ProgressThrottle.throttled(spec.commandLine().getErr()::println);
      drivers.go(
          options.story(phones, opening),
          first,
          first + length,
          live,
          (epoch, outcome) -> {
            total.add(outcome);
            progress.accept(
                "epoch %d of %d has its verdicts: %s"
                    .formatted(epoch - first + 1, length, outcome.summary(live)));
          });
      drivers.await();
    }
    print(total.totals(), epochs.start(first), epochs.start(first + length));
    return 0;
  }

  private void write(PhoneSlice slice, Path folder) throws IOException {
    if (options.rough) {
      throw new IllegalArgumentException(
          "--rough and --cell-events are two kinds of feed; give one");
    }
    Epochs seconds = new Epochs(1000);
    long millis = 1000 * PhoneOptions.epochsIn(duration, seconds, "--duration");
    long from = seconds.startMillis(firstToReplay(seconds, Epochs.NONE));
    long events = CellEventFiles.write(options.story(phones, from), slice, millis, folder);
    print(
        Json.MAPPER.createObjectNode().put("events", events),
        Instant.ofEpochMilli(from),
        Instant.ofEpochMilli(from + millis));
  }

  private PhoneSlice slice() {
    PhoneSlice everyone = options.everyone(phones);
    if (machines < 1 || machines > phones || machine < 0 || machine >= machines) {
      throw new IllegalArgumentException(
          "--machines must be from 1 to --phones, and --machine from 0 to one less");
    }
    if (machines > Origin.MAX_PARTS) {
      throw new IllegalArgumentException("--machines must be at most " + Origin.MAX_PARTS);
    }
    if (machines > 1 && start == null) {
      throw new IllegalArgumentException("--machines needs --start, so that they tell one story");
    }
    return everyone.part(machine, machines);
  }

  private long firstToReplay(Epochs epochs, long clock) {
    if (start == null) {
      OffsetDateTime today =
          LocalDate.now(ZoneOffset.UTC).atTime(options.timeOfDay()).atOffset(ZoneOffset.UTC);
      return Math.max(clock, epochs.at(today.toInstant().toEpochMilli()));
    }
    long first = epochs.at(start.toEpochMilli());
    if (first < clock) {
      throw new IllegalArgumentException(
          "--start is in the past: this cluster's clock has reached " + epochs.start(clock));
    }
    return first;
  }

  private void print(ObjectNode totals, Instant from, Instant to) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(totals.put("from", from.toString()).put("to", to.toString()));
      return;
    }
    out.printf("Reports from %s to %s%n", from, to);
    for (var total : totals.properties()) {
      JsonNode value = total.getValue();
      if (value.isNumber()) {
        out.printf("%-14s%,15d%n", total.getKey(), value.asLong());
      }
      value
          .properties()
          .forEach(
              reason -> out.printf("  %-12s%,15d%n", reason.getKey(), reason.getValue().asLong()));
    }
  }
}
