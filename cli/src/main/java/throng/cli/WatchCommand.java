package throng.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import throng.cli.alerts.Notice;
import throng.cli.alerts.Pager;
import throng.cli.alerts.PagerState;
import throng.cli.alerts.Receiver;
import throng.cli.alerts.Signer;
import throng.cli.alerts.Webhook;
import throng.cli.command.OutputOption;
import throng.cluster.partner.ResumingWatch;
import throng.cluster.partner.WatchStream;
import throng.model.Durations;
import throng.model.Json;
import throng.net.DurableFiles;

/** {@code throng watch}. */
@Command(
    name = "watch",
    description = "Send one alert when a place gets crowded, and one all-clear when that is over.",
    footer =
        "%nWith --to +15m, a crowd that is expected alerts too. Set "
            + Signer.VARIABLE
            + " to sign each message.")
final class WatchCommand implements Callable<Integer> {
  private static final long CLEAR_PERCENT = 85;
  private static final int DIGEST_LENGTH = 12;

  @Mixin private PartnerOptions partner;
  @Mixin private Watched question;

  @Option(names = "--above", paramLabel = "N", required = true, description = "The limit.")
  private long above;

  @Option(
      names = "--above-at",
      paramLabel = "ID=N",
      description = "Another limit for one place. Give it once for each.")
  private Map<String, Long> aboveById = Map.of();

  @Option(
      names = "--clear",
      paramLabel = "N",
      description = "A crowd is over at this level. Default: " + CLEAR_PERCENT + "%% of the limit.")
  private @Nullable Long clear;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      description = "How long a change must last before it is sent. Default: 30s.")
  private Duration lasting = Duration.ofSeconds(30);

  @Option(
      names = "--hold",
      paramLabel = "TIME",
      description = "How long a crowd must have been gone before its all-clear. Default: --for.")
  private Duration hold = Duration.ZERO;

  @Option(
      names = "--webhook",
      paramLabel = "URL",
      description = "Post alerts there: Slack's webhook, Alertmanager's /api/v2/alerts, or yours.")
  private @Nullable URI url;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "Where it keeps its place. Default with --webhook: in ~/.local/state/throng.")
  private @Nullable Path state;

  @Option(names = "--test", description = "Send the webhook a test alert, and end.")
  private boolean test;

  @Mixin private OutputOption output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode body = body();
    String watch =
        Hashing.sha256()
            .hashString(partner.cluster() + " " + url + " " + body, UTF_8)
            .toString()
            .substring(0, DIGEST_LENGTH);
    String secret = System.getenv(Signer.VARIABLE);
    Signer signer = secret == null ? null : new Signer(secret);
    if (test) {
      test(webhook(watch, signer));
      return ExitCode.OK;
    }
    Path file = state == null && url != null ? defaultState(watch) : state;
    Optional<PagerState> saved = file == null ? Optional.empty() : PagerState.read(file);
    Webhook webhook = webhook(saved.orElse(PagerState.NEW).labelFor(watch), signer);
    Pager pager =
        new Pager(
            watch,
            body.path("place").asText("the area"),
            saved.orElse(PagerState.NEW),
            printingAnd(webhook),
            now -> save(now, file),
            InstantSource.system());
    boolean proved = saved.filter(old -> old.watch().equals(watch)).isPresent();
    ResumingWatch.run(partner::connect, body, proved, new Paging(pager));
    return ExitCode.OK;
  }

  private @Nullable Webhook webhook(String label, @Nullable Signer signer) {
    return url == null
        ? null
        : new Webhook(url, label, signer, OutputOption::note, InstantSource.system());
  }

  private ObjectNode body() throws IOException {

    ObjectNode body =
        question
            .body()
            .put("above", above)
            .put("clear", requireNonNullElse(clear, above * CLEAR_PERCENT / 100))
            .put("for", Durations.text(lasting.toMillis()))
            .put("hold", Durations.text(hold.toMillis()));
    return aboveById.isEmpty() ? body : body.set("above_by_id", Json.MAPPER.valueToTree(aboveById));
  }

  private static void test(@Nullable Webhook webhook) throws InterruptedException {
    if (webhook == null) {
      throw new IllegalArgumentException("--test goes with --webhook");
    }
    String now = Instant.now().toString();
    Notice notice =
        Notice.firing(
            UUID.randomUUID().toString(),
            Notice.Kind.TEST,
            now,
            null,
            null,
            "This is a test of throng watch.");
    webhook.sendOnce(notice);
    OutputOption.note("the webhook took a test alert");
  }

  private static Path defaultState(String watch) throws IOException {
    String home =
        requireNonNullElse(
            System.getenv("XDG_STATE_HOME"), System.getProperty("user.home") + "/.local/state");
    Path folder = Path.of(home, "throng");
    DurableFiles.createFolders(folder);
    return folder.resolve("watch-" + watch + ".json");
  }

  private static void save(PagerState now, @Nullable Path file) {
    try {
      if (file != null) {
        now.write(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Receiver printingAnd(@Nullable Webhook webhook) {
    return new Receiver() {
      @Override
      public void send(Notice notice) throws InterruptedException {
        output.print(
            Json.MAPPER.valueToTree(notice), new Table(notice.epoch(), notice.text()).toString());
        if (webhook != null) {
          webhook.send(notice);
        }
      }

      @Override
      public void remind(Collection<Notice> standing) throws InterruptedException {
        if (webhook != null) {
          webhook.remind(standing);
        }
      }
    };
  }

  private static final class Watched extends QuestionOptions {
    @ArgGroup(multiplicity = "1")
    private Where where;

    @Override
    Where where() {
      return where;
    }
  }

  private static final class Paging extends WatchProgress {
    private final Pager pager;

    Paging(Pager pager) {
      this.pager = pager;
    }

    @Override
    public String lastId() {
      return pager.lastId();
    }

    @Override
    public void opened(String after) {
      super.opened(after);
      pager.opened(after);
    }

    @Override
    public void event(WatchStream.Event event) throws InterruptedException {
      pager.event(event);
    }

    @Override
    public void failed() throws InterruptedException {
      pager.failed();
    }

    @Override
    public void refused(IOException cause) throws InterruptedException {
      pager.refused(String.valueOf(cause.getMessage()));
    }
  }
}
