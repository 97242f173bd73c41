package throng.gateway.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.Resources;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import throng.gateway.BatchExecutor;
import throng.gateway.BatchRoute;
import throng.gateway.CellMeanCache;
import throng.gateway.CountExecutor;
import throng.gateway.CountRoute;
import throng.gateway.GridRoute;
import throng.gateway.InfoAnswer;
import throng.gateway.MetricsRoute;
import throng.gateway.NamedPlaces;
import throng.gateway.PastSweep;
import throng.gateway.PlacesRoute;
import throng.gateway.RequestPipeline;
import throng.gateway.WarmUp;
import throng.gateway.answer.AnswerJson;
import throng.gateway.camara.Camara;
import throng.gateway.flows.FlowCalendar;
import throng.gateway.flows.FlowRoute;
import throng.gateway.flows.ZonesRoute;
import throng.gateway.forecast.ForecastReader;
import throng.gateway.history.ServiceAreaSums;
import throng.gateway.history.SumCache;
import throng.gateway.map.BaseMapRoute;
import throng.gateway.map.MapPage;
import throng.gateway.memory.HeapAccount;
import throng.gateway.partner.AuditLog;
import throng.gateway.partner.Partners;
import throng.gateway.question.FlowQuestion;
import throng.gateway.read.FlowReader;
import throng.gateway.read.HistoryReader;
import throng.gateway.read.ManifestFollower;
import throng.gateway.read.StorageReaders;
import throng.gateway.watch.WatchRoute;
import throng.index.forecast.Precedents;
import throng.model.ClockSource;
import throng.model.Durations;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.node.NodeContext;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.tls.Credentials;

/** A gateway: the partners' HTTP API. It keeps nothing that another gateway would miss. */
public final class GatewayService implements Service {
  private final NodeContext context;
  private final ManifestFollower follower;
  private final HistoryReader past;
  private final Partners partners;
  private final AuditLog audit;
  private final WarmUp warmUp;
  private final ServiceAreaSums serviceArea;

  private GatewayService(NodeContext context, Credentials credentials, Routes http, long heapBytes)
      throws IOException {
    this.context = context;
    Parameters parameters = context.settings().parameters();

    StorageReaders readers = StorageReaders.open(context, heapBytes);
    follower = readers.follower();
    past = readers.past();
    partners = new Partners(context.loop(), follower, readers.resolver());
    audit = new AuditLog(context.loop(), context.data().resolve("audit"), AuditLog.MAX_FILE_BYTES);
    NamedPlaces places = new NamedPlaces(follower);
    ForecastReader forecasts = new ForecastReader(context.loop(), readers);
    SumCache sums = new SumCache(follower);
    CountExecutor countExecutor =
        new CountExecutor(context.loop(), readers, sums, places, forecasts, Precedents.ALL_DAYS);

    RequestPipeline pipeline = new RequestPipeline(context, http, follower, partners, audit);
    CountRoute counts = new CountRoute(readers, countExecutor);
    pipeline.onQuestion("/v1/count", counts);
    BatchExecutor batches = new BatchExecutor(context.loop(), readers, places, countExecutor);
    pipeline.onQuestion("/v1/counts", new BatchRoute(readers, batches));
    WatchRoute watches = new WatchRoute(context.loop(), readers, pipeline, batches);
    pipeline.on("POST", "/v1/watch", watches);
    gauge("watchers", "Streams of /v1/watch that are open.", watches::watchers);
    pipeline.onQuestion(
        "/v1/grid",
        new GridRoute(
            context.loop(),
            parameters,
            readers,
            forecasts,
            batches,
            new CellMeanCache(readers.heap()),
            countExecutor::scales));
    pipeline.onAddress("/v1/metrics", new MetricsRoute(readers, batches));
    pipeline.on(
        "GET",
        "/v1/info",
        (caller, request) ->
            completedFuture(AnswerJson.response(InfoAnswer.of(parameters, readers, caller))));
    pipeline.on("GET", "/v1/places", new PlacesRoute(follower));
    FlowReader flows = new FlowReader(context.network(), readers);
    FlowCalendar calendar = new FlowCalendar(readers.heap());
    pipeline.onQuestion(
        "/v1/flows",
        new FlowRoute(readers, flows, calendar, countExecutor::scales, FlowQuestion::ofTrips));
    pipeline.onQuestion(
        "/v1/dwell",
        new FlowRoute(readers, flows, calendar, countExecutor::scales, FlowQuestion::ofVisits));
    pipeline.onAddress("/v1/zones", new ZonesRoute(readers, calendar));
    new Camara(context, credentials, pipeline, http, partners)
        .addRoutes(readers.frames(), readers.resolver(), countExecutor);
    Response openApi =
        Response.of(
            200,
            "application/json",
            Resources.toByteArray(Resources.getResource(RequestPipeline.class, "openapi.json")));
    pipeline.onPublic("/openapi.json", openApi);
    MapPage.serve(http, follower::catalog);
    BaseMapRoute baseMap = new BaseMapRoute(follower::catalog, context.data().getFileSystem());
    pipeline.on("GET", BaseMapRoute.PATH, (caller, request) -> baseMap.answer(caller));
    registerMetrics(readers);
    gauge(
        "forecast_tile_bytes",
        "The past of tiles that is kept for forecasts.",
        forecasts::heldBytes);
    CounterWithCallback.builder()
        .name("throng_gateway_forecast_estimates_total")
        .help("Earlier epochs of drawn areas that were estimated in full, for forecasts and usual.")
        .callback(counter -> counter.call((double) forecasts.estimated()))
        .register(context.metrics());
    // Only its last few made-up areas learn from earlier days.
    CountExecutor withoutDays =
        new CountExecutor(context.loop(), readers, sums, places, forecasts, List.of());
    warmUp =
        new WarmUp(
            context.loop(),
            readers,
            partners,
            new CountRoute(readers, withoutDays),
            counts,
            new PastSweep(context.loop(), readers, forecasts));
    serviceArea = new ServiceAreaSums(context.loop(), readers, sums);
    warmUp.ended().thenRun(serviceArea::start);
    warmUp.start();
  }

  /**
   * Starts a gateway on the node's loop, and adds its routes to {@code http}. It holds no secret
   * beyond its certificate's key.
   */
  public static GatewayService start(NodeContext context, Credentials credentials, Routes http)
      throws IOException {
    return start(context, credentials, http, HeapAccount.DEFAULT_LIMIT);
  }

  /** The same, with another limit for its {@link HeapAccount}. */
  public static GatewayService start(
      NodeContext context, Credentials credentials, Routes http, long heapBytes)
      throws IOException {
    return new GatewayService(context, credentials, http, heapBytes);
  }

  @Override
  public NodeStatus status() {
    List<String> problems = new ArrayList<>();
    boolean ready = follower.majority().current();
    if (follower.awaitsNewSignatures()) {
      problems.add(
          "storage shows what a retired key signed; it answers once the proxies are ready, and"
              + " have signed that again");
    } else if (!ready) {
      problems.add(
          "only %d of %d storage servers answer, so open windows are refused"
              .formatted(
                  follower.majority().answering(), follower.catalog().nodes(Role.STORAGE).size()));
    } else if (!follower.places().isReady()) {
      ready = false;
    } else if (warmUp.delaysReadiness()) {
      ready = false;
      problems.add(
          "it is warming up, for at most "
              + Durations.text(WarmUp.MAX_MILLIS + PastSweep.MAX_MILLIS));
    }
    if (context.settings().parameters().clock() == ClockSource.WALL) {
      follower.majority().clockProblem().ifPresent(problems::add);
    }
    if (follower.majority().current() && !follower.majority().unreachable().isEmpty()) {
      problems.add(
          "can't reach " + String.join(", ", follower.majority().unreachable()) + " in time");
    }
    past.diskProblem().ifPresent(problems::add);
    follower.places().problem().ifPresent(problems::add);
    if (audit.problem() != null) {
      problems.add(audit.problem());
    }
    boolean draining =
        follower.catalog().node(context.self().name()).map(node -> node.draining()).orElse(false);
    return new NodeStatus(
        ready && !draining,
        false,
        follower.range().newest(),
        follower.catalog().version(),
        draining && partners.inFlight() == 0,
        problems);
  }

  @Override
  public void close() {
    follower.majority().close();
    serviceArea.close();
    warmUp.close();
    audit.close();
  }

  private void registerMetrics(StorageReaders readers) {
    gauge("held_objects", "Recent objects that are kept in memory.", readers.past()::heldObjects);
    gauge("held_segments", "Segments that are copied to its disk.", readers.past()::heldSegments);
    CounterWithCallback.builder()
        .name("throng_gateway_place_hours_fetched_total")
        .help("Hours of one named place's counts that were asked of storage.")
        .callback(counter -> counter.call((double) readers.places().fetchedHours()))
        .register(context.metrics());
    gauge("cached_bytes", "What its caches hold.", readers.heap()::cached);
    gauge(
        "pinned_bytes",
        "What its places and the questions under way hold.",
        readers.heap()::pinned);
    gauge("requests_in_flight", "Partners' requests that are under way.", partners::inFlight);
    gauge("heavy_waiting", "Heavy questions that wait for their turn.", partners::waiting);
    gauge(
        "storage_answering",
        "Storage servers heard from in the last 3 s.",
        follower.majority()::answering);
    gauge(
        "newest_end_timestamp_seconds",
        "The end of the newest epoch that this gateway knows, or 0.",
        () ->
            follower.range().isEmpty()
                ? 0
                : context.settings().parameters().epochs().endMillis(follower.range().newest())
                    / 1000.0);
    CounterWithCallback.builder()
        .name("throng_gateway_audit_dropped_total")
        .help("Lines of the audit log that could not be written.")
        .callback(counter -> counter.call((double) audit.dropped()))
        .register(context.metrics());
  }

  private void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name("throng_gateway_" + name)
        .help(help)
        .callback(gauge -> gauge.call(value.getAsDouble()))
        .register(context.metrics());
  }
}
