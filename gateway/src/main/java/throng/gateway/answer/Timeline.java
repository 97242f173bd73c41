package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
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
 * Takes a window's sums in order of time, and makes the {@link Answer}. Epochs that it is never
 * given are gaps. It keeps one {@link Piece} for each epoch or, in a long window, for each part of
 * an hour that lies in one point of the series.
 */
public final class Timeline {
  private final Plan plan;
  private final Window window;
  private final Area area;
  private final Frame frame;
  private final List<Piece> pieces = new ArrayList<>();
  private final List<Answer.Gap> gaps = new ArrayList<>();
  private long next;
  private double coverage = 1;
  private int blankTiles;
  private Total firstEpoch = Total.ZERO;
  private Total lastStoredEpoch = Total.ZERO;
  private Total stored = Total.ZERO;
  private Counts predicted = new Counts(0, 0);

  /** Those who meet the area in the predicted part; in a mixed window, from the newest epoch on. */
  private @Nullable Total passing;

  public Timeline(Plan plan, Frame frame) {
    this.plan = plan;
    this.frame = frame;
    window = plan.window();
    area = plan.area();
    next = window.first();
  }

  public void add(Stretch stretch) {
    if (stretch instanceof Stretch.Summed summed) {
      addSummed(summed);
    } else if (stretch instanceof Stretch.Detailed detailed) {
      Counts counts = detailed.counts().get();
      for (Summary summary : detailed.present()) {
        lastStoredEpoch = addEpoch(summary.epoch(), counts, summary);
        stored = stored.plus(lastStoredEpoch);
      }
    }
  }

  /** Adds the epochs after the {@code newest}, from all its objects but the rest object. */
  public Timeline add(Summary newest, Prediction prediction) {
    predicted = prediction.counts();
    for (long epoch = window.split(); epoch < window.end(); epoch++) {
      addEpoch(epoch, predicted, newest);
    }
    passing = prediction.passing().plus(rest(newest));
    return this;
  }

  /** The predicted epochs that were added, without the rest object. */
  public Counts predicted() {
    return predicted;
  }

  /** Ends the timeline. */
  public Answer answer(Optional<Answer.People> distinct) {
    skipTo(window.end());
    List<Piece> compared = new ArrayList<>();
    pieces.forEach(piece -> join(compared, piece));
    Optional<Piece> whole = compared.stream().reduce(Piece::plus);
    return new Answer(
        time(window.first()),
        time(window.end()),
        window.closed(),
        window.closed() ? null : time(window.newest()),
        people(whole, compared, distinct),
        peak(compared),
        whole.map(Timeline::mean).orElse(new Answer.Mean(null, null, null)),
        plan.step() == 0 ? null : series(),
        null,
        List.copyOf(gaps),
        whole.isEmpty() ? null : coverage,
        whole.isEmpty() ? null : (frame.k() - 1L) * blankTiles,
        area.clipped());
  }

  private void addSummed(Stretch.Summed summed) {
    Total total = summed.sum().total();
    for (Summary summary : summed.present()) {
      reach(summary.epoch(), summary);
      total = total.plus(rest(summary));
    }
    blankTiles = Math.max(blankTiles, summed.sum().mostBlankTiles());
    stored = stored.plus(total);
    append(new Piece(summed.present().get(0).epoch(), summed.present().size(), total));
  }

  private Total addEpoch(long epoch, Counts counts, Summary source) {
    reach(epoch, source);
    blankTiles = Math.max(blankTiles, counts.blankTiles(epoch));
    Total total = counts.total(epoch).plus(rest(source));
    if (pieces.isEmpty()) {
      firstEpoch = total;
    }
    append(new Piece(epoch, 1, total));
    return total;
  }

  private Total rest(Summary source) {
    return area.rest(source.rest());
  }

  private void reach(long epoch, Summary source) {
    skipTo(epoch);
    next = epoch + 1;
    coverage = Math.min(coverage, source.coverage());
  }

  private void skipTo(long epoch) {
    if (epoch > next) {
      gaps.add(new Answer.Gap(time(next), time(epoch)));
    }
  }

  private void append(Piece piece) {
    boolean samePoint =
        !pieces.isEmpty()
            && plan.pointOf(pieces.get(pieces.size() - 1).first()) == plan.pointOf(piece.first());
    if (samePoint) {
      join(pieces, piece);
    } else {
      pieces.add(piece);
    }
  }

  /** Adds a piece to the last of some, if peaks take both as one mean, and otherwise after it. */
  private void join(List<Piece> some, Piece piece) {
    int last = some.size() - 1;
    long over = plan.over();
    if (last >= 0
        && Math.floorDiv(some.get(last).first(), over) == Math.floorDiv(piece.first(), over)) {
      some.set(last, some.get(last).plus(piece));
    } else {
      some.add(piece);
    }
  }

  private Answer.People people(
      Optional<Piece> whole, List<Piece> compared, Optional<Answer.People> distinct) {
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
      case SNAPSHOT -> people(firstEpoch, method);
      case PREDICTED -> people(requireNonNull(passing), method);
      case DISTINCT -> distinct.orElseThrow();
      case VISITS -> visits(whole.get().total(), compared);
    };
  }

  private static Answer.People people(Total total, Answer.Method method) {
    return Answer.People.of(total.count(), total.min(), total.max(), method);
  }

  private Answer.People visits(Total whole, List<Piece> compared) {
    long min = (long) Math.ceil(compared.stream().mapToDouble(Piece::meanMin).max().orElseThrow());
    double count = Visits.estimate(firstEpoch, lastStoredEpoch, stored);
    if (passing != null) {
      count += Math.max(0, passing.count() - lastStoredEpoch.count());
    }
    // Vectors miss those who arrive without one, but all who were there at once had come.
    count = Math.max(count, compared.stream().mapToDouble(Piece::meanCount).max().orElseThrow());
    return Answer.People.of(
        Math.max((double) min, Math.min((double) whole.max(), count)),
        min,
        whole.max(),
        Answer.Method.VISITS);
  }

  private Answer.Peak peak(List<Piece> compared) {
    String over = Durations.text(plan.over() * plan.epochs().lengthMillis());
    if (compared.isEmpty()) {
      return new Answer.Peak(null, over, null, null, null);
    }
    Piece highest = compared.get(0);
    double min = 0;
    double max = 0;
    for (Piece piece : compared) {
      highest = piece.meanCount() > highest.meanCount() ? piece : highest;
      min = Math.max(min, piece.meanMin());
      max = Math.max(max, piece.meanMax());
    }
    long start = highest.first() - Math.floorMod(highest.first(), plan.over());
    return new Answer.Peak(
        time(Math.max(window.first(), start)),
        over,
        Decimals.of(highest.meanCount()),
        Decimals.of(min),
        Decimals.of(max));
  }

  private static Answer.Mean mean(Piece piece) {
    return new Answer.Mean(
        Decimals.of(piece.meanCount()), Decimals.of(piece.meanMin()), Decimals.of(piece.meanMax()));
  }

  private List<Answer.Point> series() {
    List<Answer.Point> series = new ArrayList<>();
    int from = 0;
    for (long first = window.first(); first < window.end(); first += plan.step()) {
      long end = Math.min(window.end(), first + plan.step());
      int to = from;
      while (to < pieces.size() && pieces.get(to).first() < end) {
        to++;
      }
      series.add(point(time(first), pieces.subList(from, to), end > window.newest() + 1));
      from = to;
    }
    return series;
  }

  private static Answer.Point point(Instant time, List<Piece> pieces, boolean predicted) {
    if (pieces.isEmpty()) {
      return new Answer.Point(time, null, null, null, null, predicted, null);
    }
    Piece sum = pieces.get(0);
    double peak = sum.meanCount();
    for (Piece piece : pieces.subList(1, pieces.size())) {
      sum = sum.plus(piece);
      peak = Math.max(peak, piece.meanCount());
    }
    Answer.Mean mean = mean(sum);
    return new Answer.Point(
        time, mean.count(), mean.min(), mean.max(), Decimals.of(peak), predicted, null);
  }

  private Instant time(long epoch) {
    return plan.epochs().start(epoch);
  }
}
