package throng.gateway.camara;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.gateway.CountExecutor;
import throng.gateway.RequestPipeline;
import throng.gateway.answer.Answer;
import throng.gateway.answer.AnswerJson;
import throng.gateway.answer.Estimate;
import throng.gateway.partner.Caller;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.When;
import throng.gateway.question.Window;
import throng.gateway.read.EpochFrames;
import throng.gateway.read.WindowResolver;
import throng.index.area.Area;
import throng.index.forecast.Precedents;
import throng.net.http.Request;
import throng.net.http.Response;

/** Region Device Count 0.2: the {@code people} of one count. */
record DeviceCountRoute(EpochFrames frames, WindowResolver resolver, CountExecutor countExecutor)
    implements RequestPipeline.Handler {
  static final String SCOPE = "region-device-count:count";

  /** A forecast can be planned with if at most so many times as many may come. */
  private static final int MOST_TIMES_FORECAST = 3;

  enum Status {
    SUPPORTED_AREA,
    PART_OF_AREA_NOT_SUPPORTED,
    AREA_NOT_SUPPORTED,
    DENSITY_BELOW_PRIVACY_THRESHOLD,
    TIME_INTERVAL_NO_DATA_FOUND
  }

  /** The answer, field for field as partners get it. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Devices(Status status, @Nullable Long count) {}

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    return caller
        .read(request.body(), DeviceCountQuestion::read)
        .thenCompose(
            question ->
                resolver
                    .window(
                        caller.key().scope(),
                        question.when(),
                        DeviceCountQuestion.START,
                        DeviceCountQuestion.END)
                    .thenCompose(window -> ask(caller, question, window))
                    .exceptionallyCompose(DeviceCountRoute::outOfReach))
        .thenApply(AnswerJson::response);
  }

  private CompletableFuture<Devices> ask(
      Caller caller, DeviceCountQuestion question, Window window) {
    return frames
        .of(window)
        .thenCompose(
            in ->
                caller.readShape(
                    () -> question.served().apply(in.own()),
                    served -> served.map(Area::keptVertices).orElse(0),
                    served ->
                        served.isEmpty()
                            ? completedFuture(new Devices(Status.AREA_NOT_SUPPORTED, null))
                            : count(caller, served.get(), window)));
  }

  private CompletableFuture<Devices> count(Caller caller, Area area, Window window) {
    int k = countExecutor.k(window);
    return answer(caller, area, window)
        .thenCompose(
            answer ->
                misleads(caller, area, window, answer).thenApply(wide -> devices(answer, k, wide)));
  }

  private CompletableFuture<Answer> answer(Caller caller, Area area, Window window) {
    QuestionPlan plan =
        QuestionPlan.of(area.frame().epochs(), area, window).learningFrom(Precedents.ALL_DAYS);
    return CountExecutor.inScope(caller, plan)
        .thenCompose(allowed -> countExecutor.count(caller, allowed, answer -> answer));
  }

  /**
   * Whether a count would mislead without its range. A forecast's range always holds that nobody
   * else comes, so it is judged by its top, and by the present count that it starts from.
   */
  private CompletableFuture<Boolean> misleads(
      Caller caller, Area area, Window window, Answer answer) {
    Estimate estimate = answer.people().estimate();
    boolean mostlyForecast = 2L * window.predicted() > window.length();
    if (!mostlyForecast || estimate == null || !estimate.isWide()) {
      return completedFuture(isInDoubt(answer));
    }
    return resolver
        .window(
            caller.key().scope(), When.NEWEST, DeviceCountQuestion.START, DeviceCountQuestion.END)
        .thenCompose(newest -> answer(caller, area, newest))
        .thenApply(present -> isInDoubt(present) || mayBeFarMore(estimate, present));
  }

  /** A village's range is wide upwards even now, which takes nothing from its forecast. */
  private static boolean mayBeFarMore(Estimate forecast, Answer present) {
    Estimate now = present.people().estimate();
    return forecast.high()
        > MOST_TIMES_FORECAST * Math.max(forecast.value(), now == null ? 0 : now.high());
  }

  private static boolean isInDoubt(Answer answer) {
    Estimate estimate = answer.people().estimate();
    return estimate != null
        && (answer.blur() == null ? estimate.isInSeriousDoubt() : estimate.isWide());
  }

  /** A period that has expired has no data, and one past the horizon can't be asked about. */
  private static CompletableFuture<Devices> outOfReach(Throwable failure) {
    Problem problem = Problem.of(failure);
    return switch (problem.kind()) {
      case EXPIRED -> completedFuture(new Devices(Status.TIME_INTERVAL_NO_DATA_FOUND, null));
      case INVALID ->
          throw DeviceCountQuestion.UNSUPPORTED.because(String.valueOf(problem.getMessage()));
      default -> CompletableFuture.failedFuture(failure);
    };
  }

  private static Devices devices(Answer answer, int k, boolean misleads) {
    BigDecimal people = answer.people().count();
    Estimate estimate = answer.people().estimate();
    if (answer.allExcluded()) {
      return new Devices(Status.AREA_NOT_SUPPORTED, null);
    }
    if (people == null || !CoverageThreshold.suffices(answer.mayBeShort(), estimate)) {
      return new Devices(Status.TIME_INTERVAL_NO_DATA_FOUND, null);
    }
    double devices = estimate == null ? people.doubleValue() : estimate.value();
    boolean excluded = answer.excluded() != null;
    if (devices < k) {
      return new Devices(
          excluded ? Status.PART_OF_AREA_NOT_SUPPORTED : Status.DENSITY_BELOW_PRIVACY_THRESHOLD,
          null);
    }
    if (misleads) {
      return new Devices(Status.TIME_INTERVAL_NO_DATA_FOUND, null);
    }
    return new Devices(
        answer.clipped() || excluded ? Status.PART_OF_AREA_NOT_SUPPORTED : Status.SUPPORTED_AREA,
        Math.round(devices));
  }
}
