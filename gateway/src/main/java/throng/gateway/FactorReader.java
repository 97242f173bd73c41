package throng.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Estimate;
import throng.gateway.partner.Caller;
import throng.gateway.question.Limits;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Unit;
import throng.gateway.question.Window;
import throng.gateway.scale.Factor;
import throng.gateway.scale.Factors;
import throng.gateway.scale.PhoneShares;
import throng.gateway.scale.Scales;
import throng.gateway.scale.Zoning;
import throng.index.area.Area;
import throng.model.Place;
import throng.net.loop.Loop;

/**
 * Works out the factors that turn a plan's phones into people. A drawn area may be a city and its
 * empty countryside, so one that lies in several zones is weighted by the phones in each, at the
 * caller's cost. A named place is weighted by its ground. Use it on the loop.
 */
record FactorReader(Loop loop, Supplier<Scales> scales, CountExecutor counts) {
  /** Some epochs that have one scale and one shape. */
  private record Cut(Window window, QuestionPlan.Part part, Zoning zoning) {}

  CompletableFuture<Factors> read(Caller caller, QuestionPlan plan) {
    Scales all = scales.get().required();
    CompletableFuture<List<Factors.Run>> runs = completedFuture(new ArrayList<>());
    for (QuestionPlan.Part part : plan.parts()) {
      for (Scales.Stretch each :
          all.in(new Window(part.first(), part.end(), plan.window().newest()))) {
        Cut cut = new Cut(each.window(), part, each.zoning());
        runs =
            runs.thenCompose(
                earlier ->
                    run(caller, plan, cut)
                        .thenApply(
                            run -> Stream.concat(earlier.stream(), Stream.of(run)).toList()));
      }
    }
    return runs.thenApply(Factors::new);
  }

  private CompletableFuture<Factors.Run> run(Caller caller, QuestionPlan plan, Cut cut) {
    Place place = cut.part.place();
    if (place != null) {
      Factor known = cut.zoning.atHand(place);
      return known != null
          ? completedFuture(even(cut, known))
          : caller.readOn(() -> even(cut, cut.zoning.of(place)));
    }
    Area area = cut.part.area();
    if (!cut.zoning.hasZones()) {
      return completedFuture(even(cut, cut.zoning.byGround(area::geometry)));
    }
    return caller
        .readOn(() -> cut.zoning.cut(area.geometry()))
        .thenCompose(
            pieces ->
                pieces.stream().mapToDouble(Zoning.Piece::factor).distinct().count() == 1
                    ? completedFuture(even(cut, Zoning.byGround(pieces)))
                    : byPhones(caller, plan, cut, pieces));
  }

  private static Factors.Run even(Cut cut, Factor factor) {
    return new Factors.Run(cut.window.first(), cut.window.end(), factor, List.of());
  }

  private CompletableFuture<Factors.Run> byPhones(
      Caller caller, QuestionPlan plan, Cut cut, List<Zoning.Piece> pieces) {
    if (pieces.size() * plan.points() > Limits.MAX_BATCH_POINTS
        || pieces.size() * plan.window().length() > Limits.MAX_BATCH_EPOCHS) {
      throw Problem.invalid(
          Unit.FIELD,
          "the area lies in %d zones of the scale, which are counted as a batch and pass its limits; use a longer step or a shorter window"
              .formatted(pieces.size()));
    }
    Factor byGround = Zoning.byGround(pieces);
    return Lanes.map(
            loop,
            Lanes.Width.NARROW,
            pieces.size(),
            at -> shares(caller, plan, cut, pieces.get(at)))
        .thenCompose(
            shares ->
                caller.readOn(
                    () -> {
                      List<Factor> factors =
                          IntStream.range(0, shares.get(0).size())
                              .mapToObj(at -> Lists.transform(shares, its -> its.get(at)))
                              .map(those -> PhoneShares.of(those, byGround))
                              .toList();
                      return new Factors.Run(
                          cut.window.first(),
                          cut.window.end(),
                          factors.get(0),
                          factors.subList(1, factors.size()));
                    }));
  }

  /** A piece's phones in all of the cut, and then in each of its points. */
  private CompletableFuture<List<PhoneShares.Share>> shares(
      Caller caller, QuestionPlan plan, Cut cut, Zoning.Piece piece) {
    return caller
        .readOn(() -> Area.of(cut.part.area().frame(), piece.shape(), "area"))
        .thenCompose(
            area ->
                counts.count(
                    caller,
                    plan.within(area, cut.window),
                    answer ->
                        Stream.concat(
                                Stream.of(
                                    share(
                                        piece,
                                        answer.mean().estimate(),
                                        answer.mean().count(),
                                        answer.mean().max())),
                                requireNonNull(answer.series()).stream()
                                    .map(
                                        point ->
                                            share(
                                                piece,
                                                point.estimate(),
                                                point.count(),
                                                point.max())))
                            .toList()));
  }

  private static PhoneShares.Share share(
      Zoning.Piece piece,
      @Nullable Estimate estimate,
      @Nullable BigDecimal count,
      @Nullable BigDecimal max) {
    return estimate != null && estimate.known()
        ? new PhoneShares.Share(
            piece.factor(), estimate.exactValue(), estimate.exactLow(), estimate.exactHigh())
        : new PhoneShares.Share(
            piece.factor(),
            count == null ? 0 : count.doubleValue(),
            0,
            max == null ? 0 : max.doubleValue());
  }
}
