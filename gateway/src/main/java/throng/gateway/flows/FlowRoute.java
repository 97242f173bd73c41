package throng.gateway.flows;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import throng.gateway.RequestPipeline;
import throng.gateway.answer.AnswerJson;
import throng.gateway.answer.FlowAnswer;
import throng.gateway.answer.FlowCsv;
import throng.gateway.partner.Caller;
import throng.gateway.partner.ScopeCheck;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Cost;
import throng.gateway.question.FlowQuestion;
import throng.gateway.question.Footprint;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Terms;
import throng.gateway.read.FlowReader;
import throng.gateway.read.FlowSlot;
import throng.gateway.read.StorageReaders;
import throng.gateway.read.StoredRange;
import throng.gateway.scale.Scales;
import throng.index.geometry.ReferenceFrames;
import throng.index.zones.TimeZones;
import throng.model.Catalog;
import throng.model.Place;
import throng.model.flows.FlowBlock;
import throng.model.flows.LegKind;
import throng.net.http.Request;
import throng.net.http.Response;

/** {@code /v1/flows} or {@code /v1/dwell}, as JSON or CSV. Use it on the loop. */
public final class FlowRoute implements RequestPipeline.Handler {
  private static final List<AnswerFormat> FORMATS = List.of(AnswerFormat.JSON, AnswerFormat.CSV);

  /** The blocks of so many hours are held at once. A day's own count as four. */
  private static final int PAGE_HOURS = 48;

  private static final int HOURS_A_DAY = 24;

  private final StorageReaders readers;
  private final FlowReader flows;
  private final FlowCalendar calendar;
  private final Supplier<Scales> scales;
  private final BiFunction<TimeZones, byte[], FlowQuestion> parser;
  private final ReferenceFrames frames;

  public FlowRoute(
      StorageReaders readers,
      FlowReader flows,
      FlowCalendar calendar,
      Supplier<Scales> scales,
      BiFunction<TimeZones, byte[], FlowQuestion> parser) {
    this.readers = readers;
    this.flows = flows;
    this.calendar = calendar;
    this.scales = scales;
    this.parser = parser;
    frames = readers.follower().frames();
  }

  @Override
  public List<AnswerFormat> formats() {
    return FORMATS;
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    requireFlows(caller);
    AnswerFormat format = AnswerFormat.of(request, FORMATS);
    TimeZones zones = TimeZones.of(readers.follower().catalog());
    return caller
        .read(request.body(), body -> parser.apply(zones, body))
        .thenCompose(question -> plan(caller, question))
        .thenCompose(plan -> answer(caller, plan, format));
  }

  static void requireFlows(Caller caller) {
    if (!caller.key().scope().flows()) {
      throw Problem.of(
          Problem.Kind.FORBIDDEN,
          "this key may not ask about flows; the operator makes one with 'throng key create NAME --flows'");
    }
  }

  private CompletableFuture<FlowPlan> plan(Caller caller, FlowQuestion question) {
    return readers
        .resolver()
        .window(caller.key().scope(), question.terms().when(), "from", "to")
        .thenCompose(
            asked -> {
              Catalog catalog = readers.follower().catalog();
              List<Place> places = readers.follower().places().directory().all();
              StoredRange range = readers.follower().range();
              ScopeCheck scope = caller.scope();
              return flows
                  .progress(range.newest())
                  .thenApply(progress -> new FlowWindow.Known(catalog, places, range, progress))
                  .thenCompose(
                      known ->
                          caller.readOn(
                              () ->
                                  new FlowPlan(
                                      question,
                                      FlowWindow.of(calendar, known, question, asked, scope),
                                      caller)));
            });
  }

  private CompletableFuture<Response> answer(Caller caller, FlowPlan plan, AnswerFormat format) {
    FlowWindow window = plan.window();
    Terms terms = plan.question().terms();
    FlowFactors factors =
        terms.additions().inPeople()
            ? new FlowFactors(scales.get().required(), window, frames.epochs())
            : null;
    long slots = window.slot(window.periods().size()) - window.followedFrom();
    Layout layout = window.layouts().get(0);
    int parts =
        plan.parts(layout).size()
            + (window.isDaily() ? HOURS_A_DAY * plan.partsOfVisits(layout).size() : 0);
    return caller.spend(
        Cost.ofFlows(slots, window.closed() * parts),
        Footprint.ofFlows(slots, plan.mostRows()),
        worker ->
            matrix(plan, worker.offLoop())
                .thenCompose(
                    matrix ->
                        fill(matrix, plan, worker.offLoop())
                            .thenCompose(
                                done ->
                                    worker
                                        .offLoop()
                                        .compute(
                                            () -> write(matrix.answer(factors), terms, format)))
                            .whenComplete((response, failure) -> caller.charge(matrix.cost()))));
  }

  private CompletableFuture<FlowMatrix> matrix(FlowPlan plan, QuestionWorker worker) {
    FlowWindow window = plan.window();
    long carriedBy = window.slot(window.closed()) + FlowWindow.CARRIED_WITHIN_SLOTS;
    long last = Math.min(window.newest(), carriedBy * frames.epochs().perSlot() - 1);
    CompletableFuture<List<FlowSlot>> slots =
        window.closed() == 0
            ? completedFuture(List.of())
            : flows.slots(window.followedFrom(), last, worker);
    return slots.thenCompose(
        all ->
            worker.compute(
                () -> new FlowMatrix(plan, Evidence.of(window, all, frames.epochs()), frames)));
  }

  private CompletableFuture<?> fill(FlowMatrix matrix, FlowPlan plan, QuestionWorker worker) {
    FlowWindow window = plan.window();
    int days = PAGE_HOURS / (plan.widestKind() == LegKind.TRIP ? 4 : HOURS_A_DAY);
    int page = window.isDaily() ? days : PAGE_HOURS;
    CompletableFuture<?> filled = completedFuture(null);
    for (List<Integer> periods :
        Lists.partition(IntStream.range(0, window.closed()).boxed().toList(), page)) {
      filled =
          filled
              .thenCompose(
                  done ->
                      flows.blocks(
                          periods.stream().flatMap(at -> matrix.parts(at).stream()).toList()))
              .thenCompose(blocks -> worker.run(() -> add(matrix, periods, blocks)));
    }
    return filled;
  }

  private static void add(
      FlowMatrix matrix, List<Integer> periods, Map<FlowReader.Part, byte[]> blocks) {
    for (int period : periods) {
      matrix.add(
          period,
          matrix.parts(period).stream()
              .map(part -> FlowBlock.decode(requireNonNull(blocks.get(part))))
              .toList());
    }
  }

  private static Response write(FlowAnswer answer, Terms terms, AnswerFormat format) {
    return format.response(
        format == AnswerFormat.CSV
            ? FlowCsv.write(answer, terms.answerZone())
            : AnswerJson.write(answer, terms.answerZone()));
  }
}
