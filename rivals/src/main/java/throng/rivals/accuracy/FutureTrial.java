package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongToDoubleFunction;
import throng.city.Landmark;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.gateway.answer.Answer;
import throng.gateway.answer.AnswerBuilder;
import throng.gateway.answer.Estimate;
import throng.gateway.answer.ForecastInputs;
import throng.gateway.answer.Lessons;
import throng.gateway.question.QuestionPlan;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.estimate.AreaEstimator;
import throng.index.forecast.Experience;
import throng.index.forecast.LeavingCrowds.Crowd;
import throng.index.forecast.Precedents;
import throng.index.forecast.Today;
import throng.index.forecast.Walkers;
import throng.index.prediction.Prediction;

/**
 * Predicts people present through an afternoon, with the gateway's own classes, and compares each
 * prediction with what then happens. Only the epochs that are asked about are simulated.
 */
final class FutureTrial {
  static final List<Integer> MINUTES_AHEAD = List.of(5, 15);

  /** It divides five minutes into the parts of a trend, but does not keep step with the trains. */
  private static final int EPOCHS_APART = 10;

  private static final int ZONES_OF_A_WIDTH = 50;
  private static final long TREND = Population.EPOCHS.perSlot();
  private static final long FURTHEST = 15L * Population.EPOCHS_A_MINUTE;
  private static final Spell FILLING = new Spell("14:30", "15:30");
  private static final Spell EMPTYING = new Spell("17:15", "17:35");
  private static final int LANDMARKS = 4;

  /** The first's summed error is set against the truth, and the others' against the first's. */
  enum Method {
    SAME_AS_NOW,
    STRAIGHT_LINES,
    FORECAST,
    AFTER_A_LIKE_DAY,
    /** A match today and none yesterday, or the other way round. */
    AFTER_AN_UNLIKE_DAY
  }

  /** What is asked about, in the order of the tables. */
  enum Scene {
    FILLING("around the stadium, filling"),
    EMPTYING("around the stadium, emptying"),
    SMALL("steady, 250 and 500 m"),
    LARGE("steady, 1 and 2 km"),
    GROUND("the stadium itself, both"),
    STATION("the main station"),
    NO_MATCH("around the stadium, no match");

    final String label;

    Scene(String label) {
      this.label = label;
    }

    String group(Method method, int minutesAhead) {
      return label + method + minutesAhead;
    }
  }

  /** The times from which predictions are made. */
  private record Spell(long first, long end) {
    Spell(String from, String to) {
      this(Population.epoch(from), Population.epoch(to));
    }
  }

  /** One epoch: all its objects, and each zone's stored and true count. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  private record Moment(
      EpochSnapshot snapshot, List<SpanCounts> stored, List<Walkers> walkers, int[] truth) {}

  private final Population population;
  private final Samples<AccuracyMeasure> samples;
  private final Zones zones;
  private final Pipeline pipeline;
  private final List<Area> areas;

  FutureTrial(Population population, Samples<AccuracyMeasure> samples) {
    this.population = population;
    this.samples = samples;
    Landmark stadium = population.city().stadium();
    List<Zone> landmarks =
        List.of(
            Zone.of(population.city().station()),
            Zone.of(stadium),
            Zone.circle(stadium.longitude(), stadium.latitude(), 1000),
            Zone.circle(stadium.longitude(), stadium.latitude(), 2000));
    Simulation ordinary = population.living(Scenario.RUSH);
    zones = Zones.withRandom(landmarks, ordinary, EMPTYING.first, ZONES_OF_A_WIDTH);
    pipeline = new Pipeline(population);
    areas = zones.asked(pipeline.frame);
  }

  void run() {
    for (Spell spell : List.of(FILLING, EMPTYING)) {
      LongFunction<Moment> match = live(Scenario.STADIUM, spell);
      LongFunction<Moment> ordinary = live(Scenario.RUSH, spell);
      for (long now = spell.first; now < spell.end; now += EPOCHS_APART) {
        for (int zone = 0; zone < zones.size(); zone++) {
          score(onOrdinaryDay(zone), zone, now, ordinary, match);
        }
        Scene around = spell.equals(FILLING) ? Scene.FILLING : Scene.EMPTYING;
        for (int zone = 1; zone < LANDMARKS; zone++) {
          score(zone == 1 ? Scene.GROUND : around, zone, now, match, ordinary);
        }
      }
    }
  }

  private Scene onOrdinaryDay(int zone) {
    if (zone < LANDMARKS) {
      return zone == 0 ? Scene.STATION : Scene.NO_MATCH;
    }
    return zones.get(zone).across() < 1000 ? Scene.SMALL : Scene.LARGE;
  }

  /** The epochs that a spell's predictions need, today and yesterday. */
  private LongFunction<Moment> live(Scenario scenario, Spell spell) {
    Simulation simulation = population.living(scenario);
    Set<Long> needed = new TreeSet<>();
    for (long epoch = spell.first - TREND; epoch < spell.end + FURTHEST; epoch += EPOCHS_APART) {
      needed.add(epoch);
    }
    for (long now = spell.first; now < spell.end; now += EPOCHS_APART) {
      needed.addAll(recent(now));
      for (int ago = 0; ago <= Today.SLOTS; ago++) {
        needed.add((now / TREND - ago) * TREND);
      }
      Range<Long> slots = Experience.slotsSampled(hour(now), yesterday(now)).get(0);
      for (long slot = slots.lowerEndpoint(); slot <= slots.upperEndpoint(); slot++) {
        needed.add(slot * TREND);
      }
    }
    Map<Long, Moment> moments = new HashMap<>();
    for (long epoch : needed) {
      EpochSnapshot snapshot = pipeline.release(pipeline.census(simulation, epoch));
      List<SpanCounts> stored = StoredSpan.counts(snapshot, areas);
      List<Walkers> walkers =
          snapshot.blocks().stream().map(block -> new Walkers(pipeline.frame, block, 1)).toList();
      moments.put(
          epoch, new Moment(snapshot, stored, walkers, Entries.present(simulation, zones, epoch)));
    }
    return epoch -> requireNonNull(moments.get(epoch));
  }

  /** The last five minutes' epochs, in order. */
  private static Set<Long> recent(long now) {
    return ContiguousSet.closed(now - TREND, now);
  }

  private void score(
      Scene scene, int zone, long now, LongFunction<Moment> like, LongFunction<Moment> unlike) {
    Moment newest = like.apply(now);
    if (newest.truth[zone] < PastTrial.FEWEST_PEOPLE) {
      return;
    }
    long present = requireNonNull(Pipeline.people(newest.stored.get(zone)).estimate()).value();
    List<Walkers> earlier = like.apply(Walkers.comparedWith(Population.EPOCHS, now)).walkers;
    List<Walkers> lately = like.apply(Walkers.pacedFrom(Population.EPOCHS, now)).walkers;
    List<Crowd> crowds =
        Streams.mapWithIndex(
                newest.walkers.stream(),
                (each, i) -> each.since(earlier.get((int) i), lately.get((int) i)))
            .flatMap(List::stream)
            .toList();
    for (int minutes : MINUTES_AHEAD) {
      long then = now + (long) minutes * Population.EPOCHS_A_MINUTE;
      QuestionPlan plan = Pipeline.plan(areas.get(zone), then, then + 1, now);
      Prediction prediction =
          Prediction.of(plan.area(), plan.prediction(), newest.snapshot.index());
      List<SpanCounts> trend =
          recent(now).stream().map(epoch -> like.apply(epoch).stored.get(zone)).toList();
      int truth = like.apply(then).truth[zone];
      double unchanged = (double) Math.abs(present - truth);
      AccuracyMeasure.addRatio(samples, scene.group(Method.SAME_AS_NOW, minutes), unchanged, truth);
      Map.of(
              Method.FORECAST, Experience.NONE,
              Method.AFTER_A_LIKE_DAY, learn(like, zone, now),
              Method.AFTER_AN_UNLIKE_DAY, learn(unlike, zone, now))
          .forEach(
              (method, experience) -> {
                Answer.Mean mean =
                    new AnswerBuilder(plan)
                        .add(
                            newest.snapshot,
                            prediction,
                            new ForecastInputs(
                                new ForecastInputs.Recent(trend, null),
                                people(like, zone),
                                experience,
                                crowds,
                                population.phones()))
                        .answer(Optional.empty())
                        .mean();
                Estimate estimate = requireNonNull(mean.estimate());
                String group = scene.group(method, minutes);
                AccuracyMeasure.addRatio(
                    samples, group, (double) Math.abs(estimate.value() - truth), unchanged);
                AccuracyMeasure.addRange(samples, group, estimate, truth);
                if (method == Method.FORECAST) {
                  double straight = Math.abs(requireNonNull(mean.count()).doubleValue() - truth);
                  AccuracyMeasure.addRatio(
                      samples, scene.group(Method.STRAIGHT_LINES, minutes), straight, unchanged);
                }
              });
    }
  }

  private Experience learn(LongFunction<Moment> days, int zone, long now) {
    return Experience.learn(
        Population.EPOCHS,
        hour(now),
        yesterday(now),
        people(days, zone),
        AreaEstimator.hidden(pipeline.frame.rules()));
  }

  private static LongToDoubleFunction people(LongFunction<Moment> days, int zone) {
    return epoch -> {
      if (epoch % TREND != 0) {
        return Double.NaN;
      }
      SpanCounts stored = days.apply(epoch).stored.get(zone);
      return Lessons.of(stored.area(), stored.counts().get(), stored.present().get(0)).people();
    };
  }

  private static Instant hour(long now) {
    return Experience.hourOf(Population.EPOCHS, now);
  }

  private static Precedents yesterday(long now) {
    return Precedents.days(hour(now), ZoneOffset.UTC, List.of(1));
  }
}
