package throng.rivals.accuracy;

import static throng.rivals.accuracy.MarkdownTable.percent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import throng.city.NetworkEvents;
import throng.city.NetworkPlan;
import throng.city.Scenario;
import throng.client.cells.CellPlan;
import throng.gateway.answer.Estimate;
import throng.gateway.read.SpanCounts;
import throng.model.Parameters;

/**
 * Counts circles from events that name only their cell, through the plan that the simulator writes.
 * Each circle is around a random phone, in the evening's rush. Each argument is PHONES/SEEDS/FIRST.
 */
public final class SectorStudy {
  private static final List<Integer> RADII = List.of(500, 1000, 2000);
  private static final int CIRCLES_OF_A_RADIUS = 100;
  private static final int MINUTES = 30;
  private static final int MINUTES_A_LOOK = 10;

  private SectorStudy() {}

  public static void main(String[] arguments) throws IOException {
    List<Population> cities =
        Cohort.parse(arguments, 7101, "500000/1").stream().flatMap(Cohort::populations).toList();
    MarkdownTable table =
        new MarkdownTable(
            "Circles, from events that name only their cell",
            "City",
            "Plan",
            "Radius",
            "With no estimate",
            "Median error",
            "90th percentile",
            "In range");
    for (Population city : cities) {
      for (NetworkPlan network : NetworkPlan.values()) {
        Samples<NetworkStudy.Measure> samples = run(city, network);
        for (int radius : RADII) {
          String row = String.valueOf(radius);
          int known = samples.count(row, NetworkStudy.Measure.HELD);
          table.add(
              city.city(),
              network,
              radius,
              samples.count(row, NetworkStudy.Measure.ERROR) - known,
              percent(samples.size(row, NetworkStudy.Measure.ERROR, 50)),
              percent(samples.size(row, NetworkStudy.Measure.ERROR, 90)),
              percent(samples.sum(row, NetworkStudy.Measure.HELD) / known));
        }
      }
    }
    System.out.println(table);
  }

  private static Samples<NetworkStudy.Measure> run(Population city, NetworkPlan network)
      throws IOException {
    NetworkEvents events = new NetworkEvents(city.living(Scenario.RUSH), network, 0);
    Pipeline pipeline = new Pipeline(city, Parameters.MAX_CARRY_MILLIS);
    Samples<NetworkStudy.Measure> samples = new Samples<>();
    Path file = Files.write(Files.createTempFile("plan", ".csv"), events.cellPlan());
    try (CellPlan plan = CellPlan.watch(file, CellPlan.Options.DEFAULT, note -> {})) {
      int[] phones = IntStream.range(0, events.simulation().phones()).toArray();
      NetworkRun run =
          new NetworkRun(events, plan, phones, pipeline.parameters, Population.epoch("17:00"));
      for (int minute = 0; minute <= MINUTES; minute++) {
        NetworkRun.Look look = run.next();
        if (minute % MINUTES_A_LOOK == 0) {
          judge(city, pipeline, look, samples);
        }
      }
    } finally {
      Files.delete(file);
    }
    return samples;
  }

  private static void judge(
      Population city,
      Pipeline pipeline,
      NetworkRun.Look look,
      Samples<NetworkStudy.Measure> samples) {
    Random random = new Random(look.epoch());
    List<Zone> circles = new ArrayList<>();
    for (int i = 0; i < RADII.size() * CIRCLES_OF_A_RADIUS; i++) {
      int at = random.nextInt(look.longitudes().length);
      circles.add(
          Zone.circle(
              look.longitudes()[at], look.latitudes()[at], 2 * RADII.get(i % RADII.size())));
    }
    Zones zones = new Zones(city.city().bounds(), circles);
    int[] truth = NetworkStudy.truth(look, zones);
    List<SpanCounts> stored =
        StoredSpan.counts(
            pipeline.release(look.epoch(), look.keys(), 0, look.keys().length),
            zones.asked(pipeline.frame));
    for (int i = 0; i < truth.length; i++) {
      Estimate estimate = Objects.requireNonNull(Pipeline.people(stored.get(i)).estimate());
      NetworkStudy.add(samples, String.valueOf(RADII.get(i % RADII.size())), estimate, truth[i]);
    }
  }
}
