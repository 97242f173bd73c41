package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Unit;
import throng.gateway.question.Window;
import throng.gateway.scale.Factor;
import throng.gateway.scale.Factors;
import throng.gateway.scale.PhoneShares;
import throng.gateway.scale.PhoneShares.Share;

/**
 * Turns an answer's estimates from phones into people. Its exact counts stay as they are. Across a
 * change of factor, a peak is the highest of the runs' own, and any other number's factor is
 * weighted by that number in each run.
 *
 * @param plan is needed only for a series
 * @param ofRuns the answer about each of the factors' runs, unless there is only one
 */
public record ScaledAnswer(@Nullable QuestionPlan plan, Factors factors, List<Answer> ofRuns) {
  /** Under earlier estimators, only a whole answer's visitors are raised to its peak. */
  static final int FIRST_TO_RAISE_POINTS = 4;

  /** What a window has of one run, and its numbers there in phones. */
  private record Piece(Factors.Run run, Window window, Answer.Point phones) {
    Share present() {
      return phones.share(run.ofMean(window), window);
    }

    Share forecast() {
      Window ahead = window.closed() ? window : window.predictedPart();
      return Share.of(run.ofMean(ahead), window.predicted(), phones.forecast());
    }

    Share usual() {
      Answer.Usual usual = phones.usual();
      return Share.of(
          run.ofMean(window), (double) window.length(), usual == null ? null : usual.level());
    }

    Share visitors() {
      Answer.People people = requireNonNull(phones.people());
      return Estimate.share(run.ofMean(window), 1, people.estimate(), people.count(), people.max());
    }

    @Nullable Estimate atOnce() {
      return requireNonNull(phones.people()).atOnce();
    }

    Share arrivals() {
      Extras.Arrivals arrivals = requireNonNull(requireNonNull(phones.extras()).arrivals());
      return Estimate.share(run.ofMean(window), 1, arrivals.estimate(), null, null);
    }
  }

  /** Of an answer that has no series, and one factor. */
  public static Answer of(Answer answer, Window window, Factor factor) {
    Factors even = Factors.NONE.then(Factors.Run.even(window, factor));
    return new ScaledAnswer(null, even, List.of()).of(answer);
  }

  public Answer of(Answer answer) {
    List<Answer> parts = ofRuns.isEmpty() ? List.of(answer) : ofRuns;
    List<Piece> pieces =
        Streams.zip(
                factors.runs().stream(),
                parts.stream(),
                (run, part) -> new Piece(run, run.window(), part.asPoint()))
            .toList();
    Answer.Point whole = scaled(answer.asPoint(), pieces);
    Answer.Mean mean = answer.mean();
    Answer.Peak peak = answer.peak();
    Estimate highest = peak(peak.estimate(), pieces, at -> parts.get(at).peak().estimate());
    Answer.People people = requireNonNull(whole.people());
    List<Answer.Point> series = answer.series();
    return new Answer(
        answer.from(),
        answer.to(),
        answer.closed(),
        answer.asOf(),
        people.with(atLeast(people.estimate(), highest)),
        new Answer.Peak(peak.time(), peak.over(), peak.count(), peak.min(), peak.max(), highest),
        new Answer.Mean(mean.count(), mean.min(), mean.max(), whole.estimate()),
        whole.usual(),
        series == null
            ? null
            : Streams.mapWithIndex(
                    series.stream(), (point, at) -> scaled(point, piecesOf((int) at, parts)))
                .toList(),
        forecast(answer.forecast(), whole.forecast(), parts),
        answer.gaps(),
        answer.complete(),
        answer.coverage(),
        answer.withheldAtMost(),
        answer.dataShare(),
        answer.clipped(),
        answer.blur(),
        answer.uncounted(),
        answer.excluded(),
        whole.extras());
  }

  private List<Piece> piecesOf(int point, List<Answer> parts) {
    QuestionPlan steps = requireNonNull(plan);
    Window step = steps.windowOf(point);
    List<Piece> pieces = new ArrayList<>();
    for (int at = 0; at < parts.size(); at++) {
      Factors.Run run = factors.runs().get(at);
      long first = Math.max(step.first(), run.window().first());
      long end = Math.min(step.end(), run.window().end());
      if (first < end) {
        int own = point - steps.pointOf(run.window().first());
        pieces.add(
            new Piece(
                run,
                new Window(first, end, step.newest()),
                requireNonNull(parts.get(at).series()).get(own)));
      }
    }
    return pieces;
  }

  /** Takes the peak of all the pieces, and of each, in phones. */
  private static @Nullable Estimate peak(
      @Nullable Estimate ofPhones, List<Piece> pieces, IntFunction<@Nullable Estimate> ofPiece) {
    if (ofPhones == null || !ofPhones.known()) {
      return ofPhones;
    }
    List<Factor> atPeaks = Lists.transform(pieces, piece -> piece.run.ofPeak(piece.window));
    return IntStream.range(0, pieces.size())
        .boxed()
        .flatMap(at -> Stream.ofNullable(times(ofPiece.apply(at), atPeaks.get(at))))
        .filter(Estimate::known)
        .reduce(Estimate::max)
        .orElseGet(
            () ->
                ofPhones.times(
                    Factor.mean(Lists.transform(atPeaks, its -> new Factor.Weighted(its, 1)))));
  }

  /** The visitors are no fewer than were there at once. */
  private static @Nullable Estimate atLeast(@Nullable Estimate visitors, @Nullable Estimate peak) {
    return visitors != null
            && visitors.known()
            && peak != null
            && peak.exactValue() > visitors.exactValue()
        ? visitors.max(peak)
        : visitors;
  }

  private Answer.@Nullable Outlook forecast(
      Answer.@Nullable Outlook whole, @Nullable BigDecimal mean, List<Answer> parts) {
    if (whole == null || whole.peak() == null) {
      return whole;
    }
    List<Answer.Outlook> peaks = new ArrayList<>();
    for (int at = 0; at < parts.size(); at++) {
      Answer.Outlook part = parts.get(at).forecast();
      Factors.Run run = factors.runs().get(at);
      if (part != null && part.peak() != null) {
        BigDecimal peak = times(part.peak(), run.ofPeak(run.window().predictedPart()));
        peaks.add(
            new Answer.Outlook(whole.from(), peak, part.peakTime(), mean, whole.earlierDays()));
      }
    }
    return peaks.stream()
        .max(Comparator.comparing(each -> requireNonNull(each.peak())))
        .orElseGet(() -> new Answer.Outlook(whole.from(), null, null, mean, whole.earlierDays()));
  }

  private static Answer.Point scaled(Answer.Point point, List<Piece> pieces) {
    Factor present = weigh(pieces, Piece::present);
    BigDecimal forecast = point.forecast();
    Answer.People people = point.people();
    Answer.Usual usual = point.usual();
    Long level = usual == null ? null : usual.level();
    Extras extras = requireNonNull(point.extras());
    Extras.Arrivals arrivals = extras.arrivals();
    return new Answer.Point(
        point.time(),
        point.count(),
        point.min(),
        point.max(),
        point.peak(),
        point.predicted(),
        forecast == null ? null : times(forecast, weigh(pieces, Piece::forecast)),
        point.complete(),
        point.coverage(),
        point.withheldAtMost(),
        point.dataShare(),
        times(point.estimate(), present),
        level == null
            ? usual
            : new Answer.Usual(
                Math.round(level * weigh(pieces, Piece::usual).stated().doubleValue()), false),
        people == null
            ? null
            : people.with(
                atLeast(
                    times(people.estimate(), weigh(pieces, Piece::visitors)),
                    peak(people.atOnce(), pieces, at -> pieces.get(at).atOnce()))),
        point.excluded(),
        new Extras(
            extras.unit() == null ? null : Unit.PEOPLE,
            present,
            extras.completeShare(),
            arrivals == null
                ? null
                : new Extras.Arrivals(arrivals.estimate().times(weigh(pieces, Piece::arrivals)))));
  }

  private static Factor weigh(List<Piece> pieces, Function<Piece, Share> number) {
    return pieces.size() == 1
        ? number.apply(pieces.get(0)).factor()
        : PhoneShares.of(pieces.stream().map(number).toList());
  }

  private static @Nullable Estimate times(@Nullable Estimate estimate, Factor factor) {
    return estimate == null ? null : estimate.times(factor);
  }

  private static BigDecimal times(BigDecimal phones, Factor factor) {
    return Decimals.of(phones.multiply(factor.stated()).doubleValue());
  }
}
