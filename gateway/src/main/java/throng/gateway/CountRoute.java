package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.gateway.answer.Answer;
import throng.gateway.answer.AnswerJson;
import throng.gateway.answer.SeriesCsv;
import throng.gateway.partner.Caller;
import throng.gateway.partner.ScopeCheck;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Cost;
import throng.gateway.question.Problem;
import throng.gateway.question.Question;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Terms;
import throng.gateway.read.ManifestFollower;
import throng.gateway.read.StorageReaders;
import throng.index.zones.TimeZones;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.net.http.Request;
import throng.net.http.Response;

/** {@code /v1/count}, answered as JSON or, on request, as a series in CSV. */
public final class CountRoute implements RequestPipeline.Handler {
  private static final List<AnswerFormat> FORMATS = List.of(AnswerFormat.JSON, AnswerFormat.CSV);

  private final ManifestFollower follower;
  private final CountExecutor countExecutor;
  private final AnswerCache answerCache;

  public CountRoute(StorageReaders readers, CountExecutor countExecutor) {
    follower = readers.follower();
    answerCache = new AnswerCache(readers.past().sliding(), readers.heap());

    this.countExecutor = countExecutor;
  }

  @Override
  public List<AnswerFormat> formats() {
    return FORMATS;
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    boolean csv = AnswerFormat.of(request, FORMATS) == AnswerFormat.CSV;
    AnswerCache.Asking asking =
        new AnswerCache.Asking(
            follower.history(),
            follower.catalog().get(CatalogPart.ZONE_CHANGES).size()
                + follower.catalog().get(CatalogPart.SCALES).size(),
            caller.key().hash(),
            csv,
            ByteBuffer.wrap(request.body()));
    AnswerCache.Last last = answerCache.find(asking);
    if (last == null) {
      return caller.read(
          request.body(),
          body -> read(body, csv),
          Question::vertices,
          read -> {
            Question question = answerCache.withKeptArea(asking, read);
            return countExecutor
                .plan(caller, question)
                .thenCompose(plan -> count(caller, asking, question, plan));
          });
    }
    return countExecutor
        .plan(caller, last.question())
        .thenCompose(
            plan ->
                plan.hasTheAnswerOf(last.plan()) && usualFrom(caller, plan) == last.usualFrom()
                    ? caller.spend(Cost.REPEAT, worker -> completedFuture(last.response()))
                    : caller
                        .turn()
                        .thenCompose(now -> count(caller, asking, last.question(), plan)));
  }

  private CompletableFuture<Response> count(
      Caller caller, AnswerCache.Asking asking, Question question, QuestionPlan plan) {
    long usualFrom = usualFrom(caller, plan);
    return countExecutor
        .count(caller, plan, answer -> write(answer, question.terms(), asking.csv()))
        .thenApply(
            response -> {
              answerCache.offer(asking, new AnswerCache.Last(question, plan, usualFrom, response));
              return response;
            });
  }

  private long usualFrom(Caller caller, QuestionPlan plan) {
    ScopeCheck scope = caller.scope();
    return plan.series().usual()
        ? Math.max(follower.range().expiredBefore(), scope.clock().earliest(scope.newest()))
        : Epochs.NONE;
  }

  private Question read(byte[] body, boolean csv) {
    Question question = Question.read(follower.frame(), TimeZones.of(follower.catalog()), body);
    if (csv && question.terms().stepMillis() == 0) {
      throw Problem.invalid("step", "is needed for CSV, which holds only the series");
    }
    return question;
  }

  private static Response write(Answer answer, Terms terms, boolean csv) {
    return csv
        ? AnswerFormat.CSV.response(new SeriesCsv(terms).write(answer))
        : AnswerFormat.JSON.response(AnswerJson.write(answer, terms));
  }
}
