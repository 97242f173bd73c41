package throng.gateway.flows;

import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.gateway.read.FlowSlot;
import throng.index.area.Area;
import throng.index.area.AreaException;
import throng.index.estimate.AreaDoubt;
import throng.index.estimate.Surroundings;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.Coverage;
import throng.model.EpochTotals;
import throng.model.Place;
import throng.model.PositionDoubt;
import throng.model.flows.FlowPeriod;

/** How well one end was counted in each closed period of a window. One thread at a time. */
final class EndHistory {
  /**
   * Half of what makes two fixes near. A GPS feed stays under it, with its old fixes and its
   * fallbacks on cells.
   */
  private static final double MOST_BLUR_METRES = 100;

  private record Drawing(Layout layout, int number, ReferenceFrame frame) {}

  /** Several hours go by each epoch, so its coverage is kept. */
  private record Ground(
      Area area, Map<Integer, Double> squares, IdentityHashMap<EpochTotals, Coverage> coverages) {}

  /** The periods that were released, and had this end. */
  final BitSet counted = new BitSet();

  final BitSet incomplete = new BitSet();

  /** Those of which nobody has said whether they are complete. */
  final BitSet unstated = new BitSet();

  /** Sums over one epoch of each hour. */
  private final Map<Integer, Double> blurBySteps = new HashMap<>();

  private int measured;

  EndHistory(End end, FlowWindow window, List<Evidence> evidence, ReferenceFrames frames) {
    // An outline takes far more memory than what is learned from it, so none outlasts this.
    Map<Drawing, Ground> grounds = new HashMap<>();
    for (int at = 0; at < evidence.size(); at++) {
      Evidence known = evidence.get(at);
      FlowPeriod time = window.periods().get(at).time();
      Layout layout = window.periods().get(at).layout();
      Integer number =
          layout == null || known.carrier().isEmpty() ? null : number(layout, end, time);
      if (layout == null || number == null) {
        incomplete.set(at);
        continue;
      }
      counted.set(at);
      Place place = layout.place(number);
      Coverage coverage =
          place == null
                  || (place.countedIn(time.fromSlot()) && place.countedIn(time.untilSlot() - 1))
              ? known.everywhere()
              : FlowSlot.LACKING;
      if (!end.equals(End.NOWHERE)) {
        Function<EpochTotals, Ground> ground =
            totals -> {
              measured++;
              return grounds.computeIfAbsent(
                  new Drawing(layout, number, frames.of(totals)), EndHistory::ground);
            };
        for (int i = 0; i < known.uneven().size() && !coverage.isIncomplete(); i++) {
          EpochTotals totals = known.uneven().get(i);
          coverage = coverage.and(coverage(ground.apply(totals), totals));
        }
        for (EpochTotals totals : known.doubts()) {
          addDoubt(window.stepOf(at), totals, ground.apply(totals));
        }
      }
      incomplete.set(at, coverage.isIncomplete());
      unstated.set(at, coverage.complete() == null);
    }
  }

  /** How often its ground was held against an epoch. */
  int measured() {
    return measured;
  }

  /** The mean accuracy of a step's positions in metres, if that is too coarse for times. */
  OptionalInt blur(int step, double hours) {
    double metres = blurBySteps.getOrDefault(step, 0.0) / hours;
    return metres <= MOST_BLUR_METRES
        ? OptionalInt.empty()
        : OptionalInt.of((int) Math.round(metres));
  }

  private static Coverage coverage(Ground ground, EpochTotals totals) {
    return ground.coverages.computeIfAbsent(totals, ground.area::coverageIn);
  }

  private void addDoubt(int step, EpochTotals totals, Ground ground) {
    AreaDoubt doubt =
        AreaDoubt.inSquares(PositionDoubt.of(totals), ground.area.frame().grid(), ground.squares);
    blurBySteps.merge(step, doubt.share() * doubt.blurMetres(), Double::sum);
  }

  private static @Nullable Integer number(Layout layout, End end, FlowPeriod time) {
    for (int number : layout.numbers(end)) {
      Place place = layout.place(number);
      if (place == null
          || (place.fromSlot() < time.untilSlot() && place.untilSlot() > time.fromSlot())) {
        return number;
      }
    }
    return null;
  }

  /** Ground that has no outline in the service area goes by all of it. */
  private static Ground ground(Drawing drawing) {
    Area area;
    try {
      area =
          drawing
              .layout
              .outline(drawing.number)
              .map(shape -> Area.of(drawing.frame, shape, "zone"))
              .orElseGet(() -> Area.everywhere(drawing.frame));
    } catch (AreaException e) {
      area = Area.everywhere(drawing.frame);
    }
    Surroundings around = new Surroundings(drawing.frame.grid(), area.shape());
    return new Ground(area, around.squares(), new IdentityHashMap<>());
  }
}
