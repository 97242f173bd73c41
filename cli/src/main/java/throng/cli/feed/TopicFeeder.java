package throng.cli.feed;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import throng.cli.command.OutputOption;
import throng.cli.command.Shutdown;
import throng.client.Verdict;
import throng.client.input.RowParser;
import throng.kafka.KafkaFeed;
import throng.kafka.TopicSettings;
import throng.kafka.format.RecordParser;

/** One run of {@code feed --kafka}. It ends in order when the process is told to stop. */
final class TopicFeeder implements KafkaFeed.Listener {
  private final Totals totals;
  private final @Nullable VerdictFile verdicts;

  TopicFeeder(Totals totals, @Nullable VerdictFile verdicts) {
    this.totals = totals;
    this.verdicts = verdicts;
  }

  void run(
      Path folder,
      TopicSettings settings,
      FeedOptions options,
      HostAndPort listen,
      SourceWatcher source)
      throws IOException, InterruptedException {
    RecordParser parser =
        new RecordParser(settings.format(), options.choices(), options.zone(), OutputOption::note);
    String name = Objects.requireNonNullElse(options.source().name(), settings.topic());
    try (KafkaFeed topic =
        new KafkaFeed(folder, settings, name, parser, this, OutputOption::note)) {
      options.apply(topic.feed());
      source.watch(topic.feed());
      OutputOption.note("/healthz and /metrics are at " + topic.serve(listen));
      Shutdown.onSignal(topic::stop);
      Future<?> writing = Feeder.inBackground("write-verdicts", () -> write(topic));
      try {
        topic.run();
      } finally {
        totals.skipped(topic.skipped());
        if (verdicts != null) {
          verdicts.end();
        }
        Feeder.await(writing);
      }
    }
  }

  private void write(KafkaFeed topic) throws IOException {
    if (verdicts != null) {
      try {
        Feeder.write(verdicts);
      } finally {
        topic.stop();
      }
    }
  }

  @Override
  public void onRow(RowParser.Parsed row) {
    if (row instanceof RowParser.Valid valid) {
      totals.noteMotion(valid.report());
    }
    if (verdicts != null) {
      verdicts.expect(row.phone());
    }
  }

  @Override
  public void onVerdict(long row, long epoch, Verdict verdict, long sent, long answered) {
    totals.add(verdict);
    if (verdicts != null) {
      verdicts.record(row, epoch, verdict, sent, answered);
    }
  }
}
