package throng.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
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
import throng.gateway.scale.PhoneShares.Share;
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

  /** The phones in each zone are followed through a window in no more steps than this. */
  private static final int MAX_SLICES = 400;

  CompletableFuture<Factors> read(Caller caller, QuestionPlan plan) {
    Scales all = scales.get().required();
    CompletableFuture<Factors> factors = completedFuture(Factors.NONE);
    for (QuestionPlan.Part part : plan.parts()) {
      for (Scales.Stretch each :
          all.in(new Window(part.first(), part.end(), plan.window().newest()))) {
        Cut cut = new Cut(each.window(), part, each.zoning());
        factors = factors.thenCompose(earlier -> run(caller, plan, cut).thenApply(earlier::then));
      }
    }
    return factors;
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
    return Factors.Run.even(cut.window, factor);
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
    List<Long> starts = sliceStarts(plan, cut, pieces.size());
    return Lanes.map(
            loop,
            Lanes.Width.NARROW,
            pieces.size(),
            at -> shares(caller, plan, cut, pieces.get(at), starts))
        .thenCompose(
            shares ->
                caller.readOn(
                    () -> {
                      List<Factors.Slice> slices = new ArrayList<>();
                      for (long first : starts) {
                        int at = slices.size();
                        List<Share> those = Lists.transform(shares, its -> its.get(at));
                        slices.add(
                            new Factors.Slice(
                                first,
                                Iterables.get(starts, at + 1, cut.window.end()),
                                PhoneShares.of(those, byGround),
                                those.stream()
                                    .mapToDouble(each -> each.weight() * each.phones())
                                    .sum()));
                      }
                      return new Factors.Run(cut.window, slices);
                    }));
  }

  /**
   * Each point of the series starts a slice, and so does each epoch, slot, hour or day: the
   * shortest of those that gives few enough. They show when the people were most.
   */
  private static List<Long> sliceStarts(QuestionPlan plan, Cut cut, int pieces) {
    long most = Math.min(MAX_SLICES, Limits.MAX_BATCH_POINTS / pieces);
    long hour = cut.part.area().frame().epochsPerSpan();
    long length =
        LongStream.of(1, plan.epochs().perSlot(), hour)
            .filter(each -> cut.window.length() <= each * most)
            .findFirst()
            .orElse(24 * hour);
    SortedSet<Long> starts = new TreeSet<>(plan.during(cut.window).series().starts());
    long first = cut.window.first();
    starts.add(first);
    for (long at = first - Math.floorMod(first, length) + length;
        at < cut.window.end();
        at += length) {
      starts.add(at);
    }
    return List.copyOf(starts);
  }

  /** A piece's phones in each slice. */
  private CompletableFuture<List<Share>> shares(
      Caller caller, QuestionPlan plan, Cut cut, Zoning.Piece piece, List<Long> starts) {
    Factor factor = Factor.of(piece.factor());
    return caller
        .readOn(() -> Area.of(cut.part.area().frame(), piece.shape(), "area"))
        .thenCompose(
            area ->
                counts.count(
                    caller,
                    QuestionPlan.inSlices(plan.epochs(), area, cut.window, starts),
                    answer ->
                        requireNonNull(answer.series()).stream()
                            .map(
                                point ->
                                    Estimate.share(
                                        factor,
                                        point.dataShare().doubleValue(),
                                        point.estimate(),
                                        point.count(),
                                        point.max()))
                            .toList()));
  }
}
