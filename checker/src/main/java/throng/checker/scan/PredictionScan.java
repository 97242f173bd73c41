package throng.checker.scan;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.model.Epochs;

/** The part of a {@link Scan} that moves objects along their vectors. */
final class PredictionScan {
  /** The objects within reach of the area are listed once for each so many epochs ahead. */
  private static final int LEG_EPOCHS = 10;

  /** Some epochs that are predicted from a stored one. */
  private record Span(long base, long first, long last) {}

  private final StoredObjects history;
  private final ScanArea area;
  private final Epochs epochs;
  private final Map<Span, Numbers> met = new HashMap<>();
  private final Map<Span, List<MovingObject>> near = new HashMap<>();
  private final Map<SweptArea, ScanArea> swept = new HashMap<>();

  PredictionScan(StoredObjects history, ScanArea area) {
    this.history = history;
    this.area = area;
    epochs = history.parameters().epochs();
  }

  /** The moving people of a stored epoch who meet the area in some later ones. */
  Numbers meeting(long base, long first, long last) {
    return met.computeIfAbsent(
        new Span(base, first, last), span -> first == last ? at(base, first) : during(span));
  }

  private Numbers at(long base, long epoch) {
    double seconds = since(base, epochs.referenceMillis(epoch));
    long leg = epoch - Math.floorMod(epoch - base - 1, LEG_EPOCHS);
    NumbersSum tally = new NumbersSum();
    for (MovingObject moving :
        near.computeIfAbsent(new Span(base, leg, leg + LEG_EPOCHS - 1), this::near)) {
      tally.add(moving.weight(), area.overlap(moving.at(seconds)));
    }
    return tally.numbers();
  }

  private Numbers during(Span span) {
    double from = since(span.base, epochs.startMillis(span.first));
    double to = since(span.base, epochs.endMillis(span.last));
    NumbersSum tally = new NumbersSum();
    for (MovingObject moving : near(span)) {
      SweptArea back = new SweptArea(moving.travel(-from), moving.travel(-to));
      tally.add(moving.weight(), swept.computeIfAbsent(back, area::sweep).overlap(moving.at(0)));
    }
    return tally.numbers();
  }

  /** The moving objects that may meet the area in a span. */
  private List<MovingObject> near(Span span) {
    double from = since(span.base, epochs.startMillis(span.first));
    double to = since(span.base, epochs.endMillis(span.last));
    return requireNonNull(history.objects(span.base)).moving().stream()
        .filter(moving -> !moving.misses(area.box(), from, to))
        .toList();
  }

  private double since(long base, long millis) {
    return (millis - epochs.referenceMillis(base)) / 1000.0;
  }
}
