package throng.checker.scan;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.model.Epochs;

/** The part of a {@link Scan} that moves objects along their vectors. */
final class Travel {
  /** The objects within reach of the area are listed once for each so many epochs ahead. */
  private static final int LEG_EPOCHS = 10;

  /** Some epochs that are predicted from a stored one. */
  private record Span(long base, long first, long last) {}

  private final History history;
  private final Area area;
  private final Epochs epochs;
  private final Map<Span, Numbers> met = new HashMap<>();
  private final Map<Span, List<Mover>> near = new HashMap<>();
  private final Map<Sweep, Area> swept = new HashMap<>();

  Travel(History history, Area area) {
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
    Tally tally = new Tally();
    for (Mover mover :
        near.computeIfAbsent(new Span(base, leg, leg + LEG_EPOCHS - 1), this::near)) {
      tally.add(mover.weight(), area.overlap(mover.at(seconds)));
    }
    return tally.numbers();
  }

  private Numbers during(Span span) {
    double from = since(span.base, epochs.startMillis(span.first));
    double to = since(span.base, epochs.endMillis(span.last));
    Tally tally = new Tally();
    for (Mover mover : near(span)) {
      Sweep back = new Sweep(mover.travel(-from), mover.travel(-to));
      tally.add(mover.weight(), swept.computeIfAbsent(back, area::sweep).overlap(mover.at(0)));
    }
    return tally.numbers();
  }

  /** The moving objects that may meet the area in a span. */
  private List<Mover> near(Span span) {
    double from = since(span.base, epochs.startMillis(span.first));
    double to = since(span.base, epochs.endMillis(span.last));
    return requireNonNull(history.objects(span.base)).moving().stream()
        .filter(mover -> !mover.misses(area.box(), from, to))
        .toList();
  }

  private double since(long base, long millis) {
    return (millis - epochs.referenceMillis(base)) / 1000.0;
  }
}
