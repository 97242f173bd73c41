package throng.rivals.accuracy;

import static throng.rivals.accuracy.MarkdownTable.percent;

import com.google.common.base.Splitter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Envelope;
import throng.city.City;
import throng.city.Fix;
import throng.city.Landmark;
import throng.city.NetworkEvents;
import throng.city.NetworkPlan;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.client.wire.Rows;
import throng.gateway.answer.Estimate;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.model.Block;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.PositionDoubt;

/**
 * Holds what is made of a network's events against where the phones really are, on a match day.
 * Each argument is a run, as {@code halvern/500000/usual/SEED/17:05/MINUTES/EVERY}. Of the country
 * it follows 150 by 130 km, with 2.5% of the phones.
 */
public final class NetworkStudy {
  private static final List<Integer> WIDTHS = List.of(250, 500, 1000, 2000, 4000);
  private static final int AREAS_OF_A_WIDTH = 100;
  private static final Envelope PROVINCE = new Envelope(12, 14, 46, 47.2);

  /** Nearer to the province's edge, in degrees, phones that are not followed may have come. */
  private static final double MARGIN = 0.15;

  enum Measure {
    ERROR,
    HELD,
    BELOW,
    ABOVE
  }

  private final Samples<Measure> samples = new Samples<>();
  private final Set<String> rows = new TreeSet<>();
  private final Simulation simulation;
  private final Pipeline pipeline;
  private final Envelope judged;
  private long regions;
  private long underK;
  private long withheld;
  private long counted;

  private NetworkStudy(Population population) {
    simulation = population.living(Scenario.STADIUM);
    pipeline = new Pipeline(population, Parameters.MAX_CARRY_MILLIS);
    judged =
        population.city() == City.COUNTRY
            ? new Envelope(PROVINCE)
            : new Envelope(-180, 180, -90, 90);
    judged.expandBy(-MARGIN);
  }

  public static void main(String[] arguments) {
    for (String run :
        arguments.length > 0
            ? arguments
            : new String[] {"port-ansel/500000/sparse/101/17:05/55/1"}) {
      List<String> parts =
          Splitter.on('/').splitToList(run.toUpperCase(Locale.ROOT).replace('-', '_'));
      NetworkStudy study =
          new NetworkStudy(
              new Population(
                  City.valueOf(parts.get(0)),
                  Integer.parseInt(parts.get(1)),
                  Long.parseLong(parts.get(3))));
      study.run(
          NetworkPlan.valueOf(parts.get(2)),
          Population.epoch(parts.get(4)),
          Integer.parseInt(parts.get(5)),
          Integer.parseInt(parts.get(6)));
      study.print(run);
    }
  }

  /** The percentage of ranges that hold the stadium's own crowd, every ten minutes of a match. */
  static double atTheStadium(Population population, NetworkPlan plan) {
    NetworkStudy study = new NetworkStudy(population);
    study.run(plan, Population.epoch("16:05"), 60, 10);
    String row =
        study.rows.stream()
            .filter(each -> each.startsWith("The stadium"))
            .findFirst()
            .orElseThrow();
    return study.samples.sum(row, Measure.HELD) / study.samples.count(row, Measure.HELD);
  }

  private void run(NetworkPlan plan, long first, int minutes, int every) {
    int[] phones = followed(first);
    NetworkRun run =
        new NetworkRun(new NetworkEvents(simulation, plan, 0), phones, pipeline.parameters, first);
    for (int minute = 0; minute < minutes; minute++) {
      NetworkRun.Look look = run.next();
      if (minute % every == 0) {
        EpochSnapshot release = pipeline.release(look.epoch(), look.keys(), 0, look.keys().length);
        judgeRegions(look, release);
        judgeAreas(look, release);
      }
    }
  }

  private int[] followed(long epoch) {
    ThreadLocal<Fix> fixes = ThreadLocal.withInitial(Fix::new);
    return IntStream.range(0, simulation.phones())
        .parallel()
        .filter(
            phone -> {
              Fix fix = fixes.get();
              simulation.locate(phone, Population.EPOCHS.startMillis(epoch), fix);
              return simulation.city() != City.COUNTRY
                  || PROVINCE.contains(fix.longitude(), fix.latitude());
            })
        .toArray();
  }

  private void judgeRegions(NetworkRun.Look look, EpochSnapshot release) {
    Grid grid = pipeline.frame.grid();
    Long2IntOpenHashMap really = new Long2IntOpenHashMap();
    for (int i = 0; i < look.longitudes().length; i++) {
      long cell = grid.cellAt(Rows.units(look.longitudes()[i]), Rows.units(look.latitudes()[i]));
      for (int level = 0; level <= grid.topLevel(); level++) {
        really.addTo(grid.regionOfCell(cell, level), 1);
      }
    }
    for (Block block : release.blocks()) {
      for (int i = 0; i < block.objects().size(); i++) {
        long region = block.objects().region(i);
        Box box = grid.box(region);
        if (judged.contains(grid.longitude(box.west()), grid.latitude(box.south()))) {
          regions++;
          underK += really.get(region) < pipeline.frame.k() ? 1 : 0;
        }
      }
    }
    withheld += PositionDoubt.of(release.summary().totals()).withheld();
    counted += look.keys().length;
  }

  private void judgeAreas(NetworkRun.Look look, EpochSnapshot release) {
    List<Zone> all = new ArrayList<>();
    Landmark stadium = simulation.city().stadium();
    if (simulation.city() != City.COUNTRY) {
      all.add(Zone.of(stadium));
      List.of(1000, 2000, 4000)
          .forEach(across -> all.add(Zone.circle(stadium.longitude(), stadium.latitude(), across)));
    }
    int atStadium = all.size();
    Random random = new Random(look.epoch());
    while (all.size() < atStadium + WIDTHS.size() * AREAS_OF_A_WIDTH) {
      int at = random.nextInt(look.longitudes().length);
      if (judged.contains(look.longitudes()[at], look.latitudes()[at])) {
        all.add(
            Zone.about(
                look.longitudes()[at],
                look.latitudes()[at],
                WIDTHS.get(all.size() % WIDTHS.size()),
                random));
      }
    }
    Zones zones = new Zones(simulation.city().bounds(), all);
    int[] truth = truth(look, zones);
    List<SpanCounts> stored = StoredSpan.counts(release, zones.asked(pipeline.frame));
    boolean empties =
        look.epoch() >= Population.epoch("17:15") && look.epoch() < Population.epoch("17:45");
    for (int zone = 0; zone < truth.length; zone++) {
      Estimate estimate = Objects.requireNonNull(Pipeline.people(stored.get(zone)).estimate());
      String across = "%,5d m".formatted(all.get(zone).across());
      if (zone < atStadium) {
        add(
            (empties ? "The stadium as it empties, " : "The stadium otherwise, ") + across,
            estimate,
            truth[zone]);
      } else if (truth[zone] >= 1000) {
        add("1,000 phones or more", estimate, truth[zone]);
        add("1,000 phones or more, " + across, estimate, truth[zone]);
      } else if (truth[zone] >= 100) {
        add("100 to 999 phones", estimate, truth[zone]);
      }
    }
  }

  static int[] truth(NetworkRun.Look look, Zones zones) {
    int[] truth = new int[zones.size()];
    for (int i = 0; i < look.longitudes().length; i++) {
      for (int zone : zones.near(look.longitudes()[i], look.latitudes()[i])) {
        truth[zone] += zones.holds(zone, look.longitudes()[i], look.latitudes()[i]) ? 1 : 0;
      }
    }
    return truth;
  }

  private void add(String row, Estimate estimate, int truth) {
    rows.add(row);
    add(samples, row, estimate, truth);
  }

  /** An answer with no estimate is 100% off, and has no range to judge. */
  static void add(Samples<Measure> samples, String row, Estimate estimate, int truth) {
    samples.add(
        row,
        Measure.ERROR,
        estimate.known() ? 100.0 * (estimate.value() - truth) / Math.max(1, truth) : 100);
    if (estimate.known()) {
      samples.add(row, Measure.HELD, estimate.low() <= truth && truth <= estimate.high() ? 100 : 0);
      samples.add(row, Measure.BELOW, 100 - 100.0 * estimate.low() / Math.max(1, estimate.value()));
      samples.add(
          row, Measure.ABOVE, 100.0 * estimate.high() / Math.max(1, estimate.value()) - 100);
    }
  }

  private void print(String title) {
    MarkdownTable table =
        new MarkdownTable(
            title,
            "Areas",
            "Number",
            "With no estimate",
            "Median error",
            "90th percentile",
            "The range holds",
            "It reaches down",
            "And up");
    for (String row : rows) {
      int known = samples.count(row, Measure.HELD);
      table.add(
          row,
          samples.count(row, Measure.ERROR),
          samples.count(row, Measure.ERROR) - known,
          percent(samples.size(row, Measure.ERROR, 50)),
          percent(samples.size(row, Measure.ERROR, 90)),
          percent(samples.sum(row, Measure.HELD) / known),
          percent(samples.median(row, Measure.BELOW)),
          percent(samples.median(row, Measure.ABOVE)));
    }
    System.out.printf(
        "%s%n%d of %,d regions really held under k. %s of the phones were stated as withheld.%n%n",
        table, underK, regions, percent(100.0 * withheld / counted));
  }
}
