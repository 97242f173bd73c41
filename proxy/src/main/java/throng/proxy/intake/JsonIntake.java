package throng.proxy.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Remains;
import throng.client.Report;
import throng.client.SharedPoints;
import throng.client.Verdict;
import throng.client.VerdictListener;
import throng.client.ids.InvalidIdException;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Node;
import throng.model.Role;
import throng.net.http.Admission;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.clock.ClusterClock;
import throng.proxy.intake.JsonReportParser.Body;
import throng.proxy.intake.JsonReportParser.Row;
import throng.proxy.peers.PeerClient;

/**
 * {@code POST /v1/reports}, for feeds that can't use the Java library. Each request is a
 * short-lived {@link Feed} inside this proxy, so its verdicts are those of any other feed. It
 * declares its reports as any other does, for the source and part that the body names.
 */
public final class JsonIntake implements Admission {
  private static final String PATH = "/v1/reports";
  private static final String NO_TIME = "too few proxies answer to tell the time";
  private static final String TOO_SLOW = "this proxy can't pass reports on in time; try another";
  private static final String OLD_OPT_OUTS =
      "this proxy may not know the latest opt-outs; try another";

  /** Each request waits out its epoch, with a call open to every proxy. */
  private static final int MAX_REQUESTS = 1024;

  private static final int MAX_REQUESTS_PER_FEED = 256;

  /** What a request's feed holds whatever it sends, with a parcel for each shard. */
  private static final int FEED_BYTES = 64 << 10;

  /** A report as text, or later in its parcel and with its verdict as text. */
  private static final int REPORT_BYTES = 160;

  /** The text of a valid report is hardly ever shorter. */
  private static final int SHORT_REPORT_BYTES = 64;

  /**
   * A request has so long to reach the other proxies, and its client so long to try one of them.
   */
  private static final long TRY_MILLIS = 1000;

  private final NodeContext context;
  private final byte[] phoneKey;
  private final SharedPoints points = new SharedPoints();
  private final PeerClient peers;
  private final Supplier<Catalog> catalog;
  private final CallAdmission admission;
  private final RefusedRequests refused;
  private final RefusedReports marks;
  private final Epochs epochs;
  private final Multiset<String> requests = HashMultiset.create();

  /** A body's tree takes up to twenty times its text, so each is read after the one before. */
  private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(null);

  private final ClusterClock clock;
  private final RequestNumbers numbers;
  private final ClusterOptOuts optOuts;

  /** {@code detail} says what is wrong with a report. */
  private record Answer(@Nullable String epoch, String verdict, String reason, String detail) {}

  private record Outcome(long epoch, Verdict verdict, String problem) {}

  private record Answers(List<RawValue> verdicts) {
    /** Nearly all reports get the same few answers, and each of those is written once. */
    static Answers of(List<Answer> answers) {
      IdentityHashMap<Answer, RawValue> written = new IdentityHashMap<>();
      return new Answers(
          answers.stream().map(each -> written.computeIfAbsent(each, Answers::write)).toList());
    }

    private static RawValue write(Answer answer) {
      return new RawValue(new SerializedString(new String(Json.write(answer), UTF_8)));
    }
  }

  /** {@code turnedAway} hears the source of each request that is refused as a whole. */
  public JsonIntake(
      NodeContext context,
      byte[] phoneKey,
      ClusterClock clock,
      PeerClient peers,
      Supplier<Catalog> catalog,
      CallAdmission admission,
      ClusterOptOuts optOuts,
      IntConsumer turnedAway) {
    this.admission = admission;
    this.context = context;
    this.peers = peers;
    this.catalog = catalog;
    refused = new RefusedRequests(turnedAway);
    marks = new RefusedReports(context.loop());
    this.clock = clock;
    numbers = new RequestNumbers(context.self().name());
    this.phoneKey = phoneKey.clone();
    epochs = context.settings().parameters().epochs();
    this.optOuts = optOuts;
  }

  public void addTo(Routes http) {
    http.on("POST", PATH, this::handle);
    http.admit(PATH, this);
  }

  @Override
  public long bytesFor(int bodyBytes) {
    return bytesForReports(bodyBytes / SHORT_REPORT_BYTES);
  }

  @Override
  public Response refuse(Request head, int status, String detail) {
    if (head.hasRole(Role.FEED)) {
      refused.chargeUnread(certificate(head));
    }
    return Response.problem(status, detail);
  }

  @Override
  public CompletableFuture<String> whenOverdue(Request head) {
    return whenStuck(() -> head.hasRole(Role.FEED), "this body is slow to arrive");
  }

  private static String certificate(Request request) {
    return Objects.requireNonNull(request.caller()).name();
  }

  private int nextRun() {
    Catalog now = catalog.get();
    int place = Lists.transform(now.nodes(Role.PROXY), Node::name).indexOf(context.self().name());
    return numbers.next(place, now.revoked().size(), clock.nowMillis());
  }

  private static long bytesForReports(int reports) {
    return FEED_BYTES + (long) REPORT_BYTES * reports;
  }

  public CompletableFuture<Response> handle(Request request) {
    if (!request.hasRole(Role.FEED)) {
      return problem(403, "reports need HTTPS with a feed's certificate");
    }
    if (context.settings().parameters().clock() == ClockSource.FEED) {
      return problem(409, "this cluster replays recordings; send them with `throng feed`");
    }
    if (!request.query().isEmpty()) {
      return problem(400, "this route takes no parameters in its address");
    }
    // Even a body that will be refused is read, since only that names its source.

    CompletableFuture<Body> read =
        lastRead.thenCompose(
            turn -> context.loop().offload(() -> JsonReportParser.read(request.body())));
    lastRead = read.handle((body, failure) -> null);
    String feed = request.memory().client();
    if (requests.size() >= MAX_REQUESTS || requests.count(feed) >= MAX_REQUESTS_PER_FEED) {
      return read.thenApply(
          body ->
              charged(
                  request,
                  body,
                  later(429, "this proxy has too many requests waiting for their verdicts")));
    }
    requests.add(feed);
    return read.thenCompose(
            body -> take(request, body).thenApply(response -> charged(request, body, response)))
        .whenComplete((response, failure) -> requests.remove(feed));
  }

  private CompletableFuture<Response> take(Request request, Body body) {
    if (body.status() != 200) {
      return problem(body.status(), body.problem());
    }
    refused.heard(certificate(request), body.declaration().source());
    Optional<Response> refusal = refusalOfAll(request);
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(refusal.get());
    }
    long details = body.rows().stream().mapToLong(row -> 2L * row.problem().length()).sum();
    return request.memory().resize(bytesForReports(body.rows().size()) + details)
        ? send(request, body)
        : CompletableFuture.completedFuture(
            later(429, "this proxy has no memory for the verdicts of so many reports"));
  }

  /** Why this proxy can pass on nothing that a client sends. */
  private Optional<Response> refusalOfAll(Request request) {
    // The reports go on under this proxy's own certificate, so nobody else will check the feed's.
    Optional<String> closed = admission.closedToFeeds();
    if (closed.isPresent()) {
      return Optional.of(later(503, closed.get()));
    }
    if (admission.isRevoked(certificate(request))) {
      return Optional.of(Response.problem(403, "this feed's certificate is revoked"));
    }
    if (!peers.passesReportsOn()) {
      return Optional.of(later(503, TOO_SLOW));
    }
    if (clock.nowMillis() == ClusterClock.NO_TIME) {
      return Optional.of(later(503, NO_TIME));
    }
    if (optOuts.isUnreadable()) {
      return Optional.of(
          later(503, "this proxy can't read its opt-out list; 'throng status' says why"));
    }
    return Optional.empty();
  }

  private Response charged(Request request, Body body, Response response) {
    if (response.status() == 200) {
      return response;
    }
    // After a 503, marks would fare no better than the reports did.
    if (response.status() != 503
        && marks.canMark(body)
        && catalog.get().get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_7
        && refusalOfAll(request).isEmpty()) {
      marks.mark(
          body,
          () -> feed(request, body, true, (row, epoch, verdict, sent, answered) -> {}),
          this::readyForMarks,
          () -> charge(request, body));
    } else {
      charge(request, body);
    }
    return response;
  }

  private void charge(Request request, Body body) {
    if (body.status() != 200 && body.declaration().source().name() == null) {
      refused.chargeUnread(certificate(request));
    } else if (!admission.isRevoked(certificate(request))) {
      refused.charge(certificate(request), body.declaration().source());
    }
  }

  private CompletableFuture<Boolean> readyForMarks(Feed feed) {
    return connecting(feed)
        .thenCompose(
            over ->
                knowsTime(feed) ? optOuts.applyTo(feed) : CompletableFuture.completedFuture(false));
  }

  private Feed feed(Request request, Body body, boolean declared, VerdictListener verdicts) {
    FeedSource source = body.declaration().source();
    return Feed.forRequest(
            nextRun(),
            source.originOfRequest(certificate(request), declared),
            source.index(),
            context.settings(),
            phoneKey,
            context.loop(),
            context.network(),
            verdicts)
        .sharing(points);
  }

  /** Once a feed knows the time, it refuses a stray one itself, at no cost to any proxy. */
  private CompletableFuture<Void> connecting(Feed feed) {
    CompletableFuture<Void> waited = feed.connected();
    context.loop().timeout(TRY_MILLIS, () -> waited.complete(null));
    return waited;
  }

  private static boolean knowsTime(Feed feed) {
    return feed.connected().isDone() && feed.clockEpoch() != Epochs.NONE;
  }

  private static Response later(int status, String detail) {
    return Response.problem(status, detail).withHeader("Retry-After", "1");
  }

  private CompletableFuture<Response> send(Request request, Body body) {
    List<Row> rows = body.rows();
    Long received = body.declaration().received();
    Answer pending = new Answer(null, Verdict.UNKNOWN.kind(), "", "");
    List<Answer> answers = new ArrayList<>(Collections.nCopies(rows.size(), pending));
    // Nearly all reports get the same few answers.
    Map<Outcome, Answer> distinct = new HashMap<>();
    Feed feed =
        feed(
            request,
            body,
            received != null,
            (row, epoch, verdict, sent, answered) ->
                answers.set(
                    (int) row,
                    distinct.computeIfAbsent(
                        new Outcome(epoch, verdict, answers.get((int) row).detail()),
                        this::answer)));
    CompletableFuture<Void> waited = connecting(feed);
    return new LinkTrial(context.loop(), peers)
        .carries(rows.size(), TRY_MILLIS)
        .thenCombine(waited, (carried, over) -> carried)
        .thenCompose(
            carried -> {
              if (!carried) {
                return feed.finish().thenApply(done -> later(503, TOO_SLOW));
              }
              if (!knowsTime(feed)) {
                return feed.finish().thenApply(done -> later(503, NO_TIME));
              }
              return optOuts
                  .applyTo(feed)
                  .thenCompose(
                      applied -> {
                        if (!applied) {
                          return feed.finish().thenApply(done -> later(503, OLD_OPT_OUTS));
                        }
                        feed.noteSkipped(received == null ? 0 : received - rows.size());
                        offer(feed, rows, answers);
                        request.early().complete(Response.json(200, new Answers(List.of())));
                        return feed.finish()
                            .thenApply(done -> Response.json(200, Answers.of(answers)));
                      });
            });
  }

  /**
   * Gives a reason if a request is still under way as its epoch nears its end, and another proxy
   * would be quicker. One that has long been slow does so at once. Otherwise it never completes,
   * and the caller cancels it.
   */
  private CompletableFuture<String> whenStuck(BooleanSupplier underWay, String reason) {
    CompletableFuture<String> stuck = new CompletableFuture<>();
    long intoEpoch = Math.floorMod(clock.nowMillis(), epochs.lengthMillis());
    long patience = Math.max(TRY_MILLIS, epochs.lengthMillis() - intoEpoch - TRY_MILLIS);
    Loop.Timer timer =
        context
            .loop()
            .timeout(
                peers.passesReportsOn() ? patience : 0,
                () -> {
                  if (underWay.getAsBoolean() && peers.links().anotherIsQuicker()) {
                    stuck.complete(reason + "; try another proxy");
                  }
                });
    context.loop().when(stuck, given -> {}, cancelled -> timer.cancel());
    return stuck;
  }

  private static void offer(Feed feed, List<Row> rows, List<Answer> answers) {
    // In any other order, a body's times would seem to have holes.
    long[] times = rows.stream().mapToLong(Row::timeMillis).toArray();
    int[] tags = IntStream.range(0, times.length).toArray();
    IntArrays.mergeSort(tags, (a, b) -> Long.compare(times[a], times[b]));
    for (int tag : tags) {
      Row row = rows.get(tag);
      Report report = row.report();
      String problem = row.problem();
      long phone = Feed.NO_PHONE;
      try {
        phone = row.valid() ? feed.parsePhone(report.phone()) : feed.phone(report.phone());
      } catch (InvalidIdException e) {
        problem = "phone " + e.getMessage();
      }
      if (!row.valid() || phone == Feed.NO_PHONE) {
        feed.noteInvalid(new Remains(phone, report));
        answers.set(
            tag, new Answer(null, Verdict.INVALID.kind(), Verdict.INVALID.reason(), problem));
      } else {
        if (!row.problem().isEmpty()) {
          answers.set(tag, new Answer(null, Verdict.UNKNOWN.kind(), "", row.problem()));
        }
        feed.offer(tag, phone, report);
      }
    }
  }

  private Answer answer(Outcome outcome) {
    Verdict verdict = outcome.verdict;
    String start = Instant.ofEpochMilli(epochs.startMillis(outcome.epoch)).toString();
    String detail =
        verdict == Verdict.INVALID ? "lat and lon are not a position on Earth" : outcome.problem;
    return new Answer(start, verdict.kind(), verdict.reason(), detail);
  }

  private static CompletableFuture<Response> problem(int status, String detail) {
    return CompletableFuture.completedFuture(Response.problem(status, detail));
  }
}
