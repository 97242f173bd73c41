package throng.proxy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Role;
import throng.net.NodeContext;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.proxy.JsonReports.Row;

/**
 * {@code POST /v1/reports}, for feeds that can't use the Java library. Each request is a
 * short-lived {@link Feed} inside this proxy, so its verdicts are those of any other feed.
 */
final class JsonIntake {
  /** Each request waits out its epoch, holding up to 2 MiB. */
  private static final int MAX_REQUESTS = 256;

  private final NodeContext context;
  private final byte[] phoneKey;
  private final Epochs epochs;
  private int requests;

  /** {@code detail} says what is wrong with a report. */
  private record Answer(@Nullable String epoch, String verdict, String reason, String detail) {}

  private record Answers(List<Answer> verdicts) {}

  JsonIntake(NodeContext context, byte[] phoneKey) {
    this.context = context;
    this.phoneKey = phoneKey.clone();
    epochs = context.settings().parameters().epochs();
  }

  CompletableFuture<Response> handle(Request request) {
    if (!request.hasRole(Role.FEED)) {
      return problem(403, "reports need HTTPS with a feed's certificate");
    }
    if (context.settings().parameters().clock() == ClockSource.FEED) {
      return problem(409, "this cluster replays recordings; send them with `throng feed`");
    }
    if (requests == MAX_REQUESTS) {
      return CompletableFuture.completedFuture(
          Response.problem(429, "this proxy has too many requests waiting for their verdicts")
              .withHeader("Retry-After", "1"));
    }
    requests++;
    return context
        .loop()
        .offload(() -> JsonReports.read(request.body()))
        .thenCompose(
            body ->
                body.status() == 200 ? send(body.rows()) : problem(body.status(), body.problem()))
        .whenComplete((response, failure) -> requests--);
  }

  private CompletableFuture<Response> send(List<Row> rows) {
    Answer pending = new Answer(null, Verdict.UNKNOWN.kind(), "", "");
    List<Answer> answers = new ArrayList<>(Collections.nCopies(rows.size(), pending));
    Feed feed =
        new Feed(
            context.random().nextLong(),
            context.settings(),
            phoneKey,
            context.loop(),
            context.network(),
            (row, epoch, verdict, sent, answered) ->
                answers.set((int) row, answer(epoch, verdict, answers.get((int) row).detail())));
    // Once the feed knows the time, it refuses a stray one itself, at no cost to any proxy.
    return feed.connected()
        .thenCompose(
            connected -> {
              if (feed.clockEpoch() == Epochs.NONE) {
                return feed.finish()
                    .thenApply(
                        done ->
                            Response.problem(503, "too few proxies answer to tell the time")
                                .withHeader("Retry-After", "1"));
              }
              offer(feed, rows, answers);
              return feed.finish().thenApply(done -> Response.json(200, new Answers(answers)));
            });
  }

  private static void offer(Feed feed, List<Row> rows, List<Answer> answers) {
    for (int tag = 0; tag < rows.size(); tag++) {
      Row row = rows.get(tag);
      Report report = row.report();
      if (report == null) {
        answers.set(
            tag, new Answer(null, Verdict.INVALID.kind(), Verdict.INVALID.reason(), row.problem()));
      } else {
        if (!row.problem().isEmpty()) {
          answers.set(tag, new Answer(null, Verdict.UNKNOWN.kind(), "", row.problem()));
        }
        feed.offer(tag, report);
      }
    }
  }

  private Answer answer(long epoch, Verdict verdict, String problem) {
    String start = Instant.ofEpochMilli(epochs.startMillis(epoch)).toString();
    String detail =
        verdict == Verdict.INVALID ? "lat and lon are not a position on Earth" : problem;
    return new Answer(start, verdict.kind(), verdict.reason(), detail);
  }

  private static CompletableFuture<Response> problem(int status, String detail) {
    return CompletableFuture.completedFuture(Response.problem(status, detail));
  }
}
