package throng.cli;

import com.google.common.primitives.Booleans;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.admin.AdminClient;
import throng.cluster.export.CsvDump;
import throng.cluster.export.StoredEpochs;
import throng.model.Epochs;
import throng.model.Times;

/** {@code throng dump}. */
@Command(
    name = "dump",
    description = "Print the stored objects, read from storage, as CSV.",
    footer = "%nA time is RFC 3339, now, or relative to now, such as -1h.")
final class DumpCommand extends ClusterCommand {
  @Option(names = "--from", paramLabel = "T", description = "Default: the newest epoch.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "T", description = "Default: the one epoch at --from.")
  private @Nullable String to;

  @Option(names = "--places", description = "Print the counts of named places instead.")
  private boolean places;

  @Option(names = "--place", paramLabel = "NAME", description = "As --places, for one place.")
  private @Nullable String place;

  @Option(names = "--flows", description = "Print the flows that these epochs released instead.")
  private boolean flows;

  @Option(names = "--epochs", description = "Print each epoch's rules, rest and coverage instead.")
  private boolean summaries;

  @Option(names = "--coverage", description = "Print where epochs are not complete instead.")
  private boolean coverage;

  @Override
  public void run() throws IOException {
    if (from == null && to != null) {
      throw new IllegalArgumentException("--to needs --from");
    }
    boolean named = places || place != null;
    if (Booleans.countTrue(named, flows, summaries, coverage) > 1) {
      throw new IllegalArgumentException(
          "give only one of --places, --flows, --epochs and --coverage");
    }
    try (AdminClient admin = AdminClient.open(dir())) {
      Epochs epochs = admin.parameters().epochs();
      StoredEpochs stored = new StoredEpochs(admin);
      StoredEpochs.Extent extent = stored.extent();
      long now = extent.newest() == Epochs.NONE ? 0 : epochs.endMillis(extent.newest());
      long start = from == null ? now - 1 : millis(from, now);
      long end = to == null ? start : millis(to, now);
      if (end < start && extent.newest() != Epochs.NONE) {
        throw new IllegalArgumentException("--to is before --from");
      }
      long first = epochs.at(start);
      long last = epochs.at(Math.max(start, end - 1));
      if (first < extent.expiredBefore() && extent.oldest() == extent.expiredBefore()) {
        String expired = "epochs before " + epochs.start(extent.oldest()) + " have expired";
        if (last < extent.expiredBefore()) {
          throw new IllegalArgumentException(expired);
        }
        OutputOption.note(expired);
      }
      // Unlike System.out, this fails when the disk is full or the reader has gone.
      Writer out =
          new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8);
      CsvDump dump = new CsvDump(admin.parameters(), out);
      if (named) {
        dump.places(stored, first, last, Optional.ofNullable(place));
      } else if (flows) {
        dump.flows(stored, first, last);
      } else if (summaries) {
        dump.epochs(stored, first, last);
      } else if (coverage) {
        dump.districts(stored, first, last);
      } else {
        dump.objects(stored, first, last);
      }
    }
  }

  private static long millis(String time, long now) {
    return Times.fromNow(time)
        .map(distance -> now + distance.toMillis())
        .orElseGet(() -> Values.instant(time).toEpochMilli());
  }
}
