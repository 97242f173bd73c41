package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.gateway.answer.Answer;
import throng.gateway.answer.Estimate;
import throng.index.area.Area;
import throng.model.Placement;

/**
 * Stores every epoch of a match day's evening peak from 17:00, and asks about it. Answers come from
 * storage's index and the gateway's own classes.
 */
final class PastTrial {
  static final long START = Population.epoch("17:00");

  /** The targets are for areas with at least this many people. */
  static final int FEWEST_PEOPLE = 500;

  static final String ALL = "all four widths";
  static final String QUIET = "1000 m, 100 to 499 people";
  static final String PRESENT = "Present, ";
  static final String VISITS = "Visits, ";
  static final String BYTES = "Bytes a phone-day in segments, all copies";

  private static final int FEWEST_IN_QUIET = 100;
  private static final int ZONES_OF_A_WIDTH = 400;

  /** People present are asked for this often. It is prime, so as not to keep step with trains. */
  private static final int EPOCHS_APART = 23;

  private final Simulation simulation;
  private final Pipeline pipeline;
  private final Samples<AccuracyMeasure> samples;
  private final long end;
  private final Zones zones;
  private final StoredSpan stored = new StoredSpan();

  /** The true people present in each zone, in every epoch that is asked about. */
  private final Map<Long, int[]> present = new TreeMap<>();

  /** At most an hour fits in one span. */
  PastTrial(Population population, int minutes, Samples<AccuracyMeasure> samples) {
    this.samples = samples;
    simulation = population.living(Scenario.STADIUM);
    pipeline = new Pipeline(population);
    end = START + (long) minutes * Population.EPOCHS_A_MINUTE;
    zones = Zones.withRandom(List.of(), population.living(Scenario.RUSH), START, ZONES_OF_A_WIDTH);
  }

  /** The groups of areas, in the order of the tables. */
  static List<String> groups() {
    List<String> groups = new ArrayList<>(List.of(ALL));
    Zones.WIDTHS.forEach(width -> groups.add(width + " m"));
    groups.add(QUIET);
    return groups;
  }

  void run() {
    Entries entries = new Entries(simulation, zones);
    for (long epoch = START; epoch < end; epoch++) {
      stored.add(pipeline.release(pipeline.census(simulation, epoch)));
      entries.advanceTo(epoch);
      if ((end - 1 - epoch) % EPOCHS_APART == 0) {
        present.put(epoch, Entries.present(simulation, zones, epoch));
      }
    }
    score(entries.visits());
  }

  private void score(int[] visits) {
    List<Area> areas = zones.asked(pipeline.frame);
    for (int zone = 0; zone < areas.size(); zone++) {
      int people = 0;
      for (Map.Entry<Long, int[]> moment : present.entrySet()) {
        people = moment.getValue()[zone];
        for (String group : groups(zone, people)) {
          add(
              PRESENT + group,
              people(areas.get(zone), moment.getKey(), moment.getKey() + 1),
              people);
        }
      }
      for (String group : groups(zone, people)) {
        add(VISITS + group, people(areas.get(zone), START, end), visits[zone]);
      }
    }
    double days = (double) (end - START) / Population.EPOCHS_A_MINUTE / 60 / 24;
    AccuracyMeasure.addRatio(
        samples, BYTES, (double) Placement.COPIES * stored.bytes(), simulation.phones() * days);
  }

  /** A missing estimate counts as nobody, and as out of range. */
  private void add(String group, Answer.People answer, int truth) {
    Estimate estimate = requireNonNull(answer.estimate());
    samples.add(group, AccuracyMeasure.ERROR, 100.0 * (estimate.value() - truth) / truth);
    samples.add(group, AccuracyMeasure.COUNT_ERROR, Samples.error(answer.count(), truth));
    AccuracyMeasure.addRange(samples, group, estimate, truth);
  }

  /** Where a zone's samples are filed, when it holds so many people. */
  private List<String> groups(int zone, int people) {
    int across = zones.get(zone).across();
    if (people >= FEWEST_PEOPLE) {
      return List.of(ALL, across + " m");
    }
    return people >= FEWEST_IN_QUIET && across == 1000 ? List.of(QUIET) : List.of();
  }

  private Answer.People people(Area area, long first, long until) {
    return Pipeline.people(stored.read(area, first, until));
  }
}
