package throng.rivals.accuracy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.gateway.answer.Answer;
import throng.gateway.answer.AnswerBuilder;
import throng.gateway.answer.EpochEstimator;
import throng.gateway.answer.Prediction;
import throng.gateway.question.QuestionPlan;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.history.LiveHistory;
import throng.model.CloakedObjects;
import throng.model.Motions;
import throng.model.Partitions;
import throng.protocol.EpochSummary;

/**
 * Stores every epoch of a match day's evening peak from 17:00, under one or more designs, and asks
 * about it. Answers come from storage's index and the gateway's {@link AnswerBuilder}.
 */
final class PastTrial {
  private static final long START = Population.epoch("17:00");
  private static final int ZONES_OF_A_WIDTH = 400;

  /** People present are asked for this often. It is prime, so as not to keep step with trains. */
  private static final int EPOCHS_APART = 23;

  private final Simulation simulation;
  private final long end;
  private final Zones zones;
  private final List<Stored> designs;

  /** The true people present in each zone, in every epoch that is asked about. */
  private final List<Map.Entry<Long, int[]>> present = new ArrayList<>();

  /** Will add each design's results to its samples. At most an hour fits in one span. */
  PastTrial(Population population, int minutes, Map<Design, Samples<AccuracyMeasure>> samples) {
    simulation = population.living(Scenario.STADIUM);
    end = START + (long) minutes * Population.EPOCHS_A_MINUTE;
    City city = population.city();
    List<Zone> landmarks = List.of(Zone.of(city.station()), Zone.of(city.stadium()));
    zones = Zones.withRandom(landmarks, population.living(Scenario.RUSH), START, ZONES_OF_A_WIDTH);
    designs =
        samples.entrySet().stream()
            .map(each -> new Stored(new Pipeline(each.getKey(), city), zones, each.getValue()))
            .toList();
  }

  void run() {
    Pipeline.warmUp(designs.stream().map(stored -> stored.pipeline).toList(), simulation, START);
    Entries entries = new Entries(simulation, zones);
    for (long epoch = START; epoch < end; epoch++) {
      TrueReports census = new TrueReports(simulation, epoch);
      designs.parallelStream().forEach(stored -> stored.add(census));
      entries.advanceTo(epoch);
      if ((end - 1 - epoch) % EPOCHS_APART == 0) {
        present.add(Map.entry(epoch, census.present(zones)));
      }
    }
    designs.parallelStream().forEach(stored -> score(stored, entries));
  }

  private void score(Stored stored, Entries entries) {
    stored.places.ifPresent(places -> places.score(stored.samples));
    List<Area> areas = zones.asked(stored.pipeline.frame);
    EpochSnapshot opening = stored.releases.get(0).snapshot();
    for (int zone = 0; zone < areas.size(); zone++) {
      Area area = areas.get(zone);
      for (Map.Entry<Long, int[]> moment : present) {
        int truth = moment.getValue()[zone];
        for (String group : groups(zone, truth)) {
          Answer.People people = stored.people(area, moment.getKey(), moment.getKey() + 1);
          double width = Samples.error(people.max(), truth) - Samples.error(people.min(), truth);
          stored.samples.add(group, AccuracyMeasure.PRESENT, Samples.error(people.count(), truth));
          stored.samples.add(group, AccuracyMeasure.WIDTH, width);
        }
      }
      int atEnd = present.get(present.size() - 1).getValue()[zone];
      for (String group : groups(zone, atEnd)) {
        BigDecimal visits = stored.people(area, START, end).count();
        QuestionPlan plan = Pipeline.plan(area, end - 1, end, START);
        Answer ahead =
            new AnswerBuilder(plan, EpochEstimator.FROM_CELLS)
                .add(opening, Prediction.of(plan, opening.index()), Optional.empty())
                .answer(Optional.empty());
        stored.samples.add(
            group, AccuracyMeasure.VISITS, Samples.error(visits, entries.visits(zone)));
        stored.samples.add(
            group, AccuracyMeasure.STRAIGHT_LINES, Samples.error(ahead.mean().count(), atEnd));
      }
    }
  }

  /** Where a zone's samples are filed, when it holds so many people. */
  private List<String> groups(int zone, int people) {
    int across = zones.get(zone).across();
    if (zone < 2) {
      return List.of(zone == 0 ? Group.STATION : Group.STADIUM);
    }
    if (people >= Group.FEWEST_PEOPLE) {
      return List.of(Group.ALL, Group.ofWidth(across));
    }
    return people >= Group.FEWEST_IN_QUIET && across == Zones.WIDTHS.get(0)
        ? List.of(Group.QUIET)
        : List.of();
  }

  /** What one design has released. */
  private static final class Stored {
    final Pipeline pipeline;
    final Samples<AccuracyMeasure> samples;
    final Optional<NamedPlaceTrial> places;
    final List<Pipeline.Release> releases = new ArrayList<>();
    private final List<LiveHistory> partitions;

    Stored(Pipeline pipeline, Zones zones, Samples<AccuracyMeasure> samples) {
      this.pipeline = pipeline;
      this.samples = samples;
      places =
          Optional.of(pipeline)
              .filter(each -> each.design.equals(Design.SHIPPED))
              .map(each -> new NamedPlaceTrial(each, zones));
      long span = START / pipeline.frame.epochsPerSpan();
      partitions =
          IntStream.range(0, Partitions.COUNT)
              .mapToObj(partition -> new LiveHistory(pipeline.frame, partition, span))
              .toList();
    }

    void add(TrueReports census) {
      Pipeline.Release release = pipeline.release(census);
      releases.add(release);
      release.blocks().forEach(block -> partitions.get(block.partition()).add(block));
      places.ifPresent(named -> named.add(census, release));
      CloakedObjects objects = release.cloaked().objects();
      int withVector =
          IntStream.range(0, objects.size())
              .filter(i -> objects.motion(i) != Motions.STILL)
              .map(objects::weight)
              .sum();
      samples.add(Group.ALL, AccuracyMeasure.OBJECTS, objects.size());
      samples.add(Group.ALL, AccuracyMeasure.WITH_VECTOR, 100.0 * withVector / census.phones());
      samples.add(
          Group.ALL, AccuracyMeasure.REFUSED, 100.0 * release.cloaked().sparse() / census.phones());
    }

    Answer.People people(Area area, long first, long end) {
      Counts counts = new Counts(first, (int) (end - first));
      area.partitions().forEach(partition -> partitions.get(partition).count(area, counts));
      List<EpochSummary> summaries =
          releases.subList((int) (first - START), (int) (end - START)).stream()
              .map(release -> release.summary(List.of()))
              .toList();
      AnswerBuilder builder =
          new AnswerBuilder(Pipeline.plan(area, first, end, end), EpochEstimator.FROM_CELLS);
      builder.add(new SpanCounts(area, summaries, () -> counts));
      return builder.answer(Optional.empty()).people();
    }
  }
}
