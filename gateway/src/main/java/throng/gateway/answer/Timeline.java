package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Plan;
import throng.gateway.question.Window;
import throng.gateway.read.Stretch;
import throng.index.Area;
import throng.index.Counts;
import throng.index.Frame;
import throng.index.Total;
import throng.index.Visits;
import throng.model.Durations;
import throng.protocol.Summary;

/**
 * Takes a window's epochs in order of time, and makes the {@link Answer}. Epochs that it is never
 * given are gaps. It keeps one {@link Piece} for each point of the series, and nothing by epoch.
 */
public final class Timeline {
  private final Plan plan;
  private final Window window;
  private final Frame frame;
  private final Piece[] steps;
  private final List<Answer.Gap> gaps = new ArrayList<>();
  private long next;
  private @Nullable Total firstEpoch;
  private Total lastStoredEpoch = Total.ZERO;
  private Counts predicted = new Counts(0, 0);

  /** The sum of the stored epochs, if predicted ones have followed them. */
  private @Nullable Total stored;

  /** Those who meet the area in the predicted part; in a mixed window, from the newest epoch on. */
  private @Nullable Total passing;

  public Timeline(Plan plan, Frame frame) {
    this.plan = plan;
    this.frame = frame;
    window = plan.window();
    next = window.first();
    steps = new Piece[(int) Math.max(1, plan.points())];
    Arrays.setAll(steps, point -> new Piece());
  }

  /** Adds stored epochs, which lie in one of the plan's parts. */
  public void add(Stretch stretch) {
    Counts counts = stretch.counts().get();
    Area area = plan.areaAt(counts.first());
    for (Summary summary : stretch.present()) {
      lastStoredEpoch = addEpoch(summary.epoch(), counts, area, summary);
    }
  }

  /** Adds the epochs after the {@code newest}, from all its objects but the rest object. */
  public Timeline add(Summary newest, Prediction prediction) {
    stored = whole().total();
    predicted = prediction.counts();
    for (long epoch = window.split(); epoch < window.end(); epoch++) {
      addEpoch(epoch, predicted, plan.area(), newest);
    }
    passing = prediction.passing().plus(plan.area().rest(newest.rest()));
    return this;
  }

  /** The predicted epochs that were added, without the rest object. */
  public Counts predicted() {
    return predicted;
  }

  /** Ends the timeline. */
  public Answer answer(Optional<Answer.People> distinct) {
    skipTo(window.end());
    Piece whole = whole();
    return new Answer(
        time(window.first()),
        time(window.end()),
        window.closed(),
        window.closed() ? null : time(window.newest()),
        people(whole, distinct),
        peak(whole),
        whole.mean(),
        plan.step() == 0 ? null : series(),
        null,
        List.copyOf(gaps),
        whole.coverage(),
        whole.withheldAtMost(frame.k()),
        whole.dataShare(window.length()),
        plan.clipped());
  }

  private Total addEpoch(long epoch, Counts counts, Area area, Summary source) {
    skipTo(epoch);
    next = epoch + 1;
    Total total = counts.total(epoch).plus(area.rest(source.rest()));
    if (firstEpoch == null) {
      firstEpoch = total;
    }
    steps[(int) plan.pointOf(epoch)].add(epoch, total, source.coverage(), counts.blankTiles(epoch));
    return total;
  }

  private void skipTo(long epoch) {
    if (epoch > next) {
      gaps.add(new Answer.Gap(time(next), time(epoch)));
    }
  }

  private Piece whole() {
    Piece whole = new Piece();
    for (Piece step : steps) {
      whole.add(step);
    }
    return whole;
  }

  private Answer.People people(Piece whole, Optional<Answer.People> distinct) {
    Answer.Method method;
    if (window.first() > window.newest()) {
      method = Answer.Method.PREDICTED;
    } else if (window.length() == 1) {
      method = Answer.Method.SNAPSHOT;
    } else {
      method = distinct.isPresent() ? Answer.Method.DISTINCT : Answer.Method.VISITS;
    }
    if (whole.isEmpty()) {
      return new Answer.People(null, null, null, method);
    }
    return switch (method) {
      case SNAPSHOT -> people(whole.total(), method);
      case PREDICTED -> people(requireNonNull(passing), method);
      case DISTINCT -> distinct.orElseThrow();
      case VISITS -> visits(whole);
    };
  }

  private static Answer.People people(Total total, Answer.Method method) {
    return Answer.People.of(total.count(), total.min(), total.max(), method);
  }

  private Answer.People visits(Piece whole) {
    double count =
        Visits.estimate(
            requireNonNull(firstEpoch), lastStoredEpoch, stored == null ? whole.total() : stored);
    if (passing != null) {
      count += Math.max(0, passing.count() - lastStoredEpoch.count());
    }
    // Vectors miss those who arrive without one, but all who were there at once had come.
    count = Math.max(count, whole.peak());
    long max = whole.total().max();
    return Answer.People.of(
        Math.min((double) max, count), whole.peakMin(), max, Answer.Method.VISITS);
  }

  private Answer.Peak peak(Piece whole) {
    String over = Durations.text(plan.epochs().lengthMillis());
    return whole.isEmpty()
        ? new Answer.Peak(null, over, null, null, null)
        : new Answer.Peak(
            time(whole.peakEpoch()),
            over,
            Decimals.of(whole.peak()),
            Decimals.of((double) whole.peakMin()),
            Decimals.of((double) whole.peakMax()));
  }

  private List<Answer.Point> series() {
    List<Answer.Point> series = new ArrayList<>(steps.length);
    long first = window.first();
    for (Piece step : steps) {
      long end = Math.min(window.end(), first + plan.step());
      Answer.Mean mean = step.mean();
      series.add(
          new Answer.Point(
              time(first),
              mean.count(),
              mean.min(),
              mean.max(),
              step.isEmpty() ? null : Decimals.of(step.peak()),
              end > window.newest() + 1,
              null,
              step.coverage(),
              step.withheldAtMost(frame.k()),
              step.dataShare(end - first)));
      first = end;
    }
    return series;
  }

  private Instant time(long epoch) {
    return plan.epochs().start(epoch);
  }
}
