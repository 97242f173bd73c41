package throng.rivals.accuracy;

import static throng.rivals.accuracy.OutlineTrial.metresFrom;
import static throng.rivals.accuracy.OutlineTrial.square;
import static throng.rivals.accuracy.Population.EPOCHS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import throng.bench.questions.FreshnessProbe;
import throng.bench.questions.Shapes;
import throng.bench.servers.ScratchCluster;
import throng.city.Fix;
import throng.city.RoughPhones;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.client.Feed;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.partner.GatewayClient;
import throng.gateway.answer.Estimate;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Json;
import throng.model.Parameters;
import throng.rivals.accuracy.Towns.Question;

/** Feeds a city and its {@link Towns} to a real cluster, and asks its gateway about them. */
final class ClusterTrial {
  /** Five minutes give a forecast its trend, and the next five are asked about. */
  private static final long START = Population.epoch("16:59:30");

  private static final long NOW = Population.epoch("17:05");
  private static final long END = Population.epoch("17:10");

  private static final int SQUARES_OF_A_WIDTH = 150;
  private static final int FEWEST_PEOPLE = 100;
  private static final long WAIT_MILLIS = 120_000;

  /** The questions about each area. The forecast is of the last epoch. */
  enum Asked {
    INSTANT,
    MEAN,
    VISITS,
    FORECAST;

    String group(String kind) {
      return this + kind;
    }
  }

  private final Simulation simulation;
  private final Samples<AccuracyMeasure> samples;
  private final Random random;
  private final Towns towns;
  private final List<Question> questions;
  private final Zones zones;
  private final Entries entries;

  /** By zone, in the epoch that was last sent, and summed over the window. */
  private int[] present;

  private final long[] sums;

  ClusterTrial(Population population, Samples<AccuracyMeasure> samples) {
    this.samples = samples;
    simulation = population.living(Scenario.STADIUM);
    random = new Random(31 * population.seed() + population.city().name().hashCode());
    towns = new Towns(population.city().bounds(), random);
    questions = new ArrayList<>(towns.questions);
    Fix fix = new Fix();
    for (int width : Zones.WIDTHS) {
      for (int i = 0; i < SQUARES_OF_A_WIDTH; i++) {
        simulation.locate(random.nextInt(simulation.phones()), EPOCHS.startMillis(NOW), fix);
        questions.add(
            new Question(
                "A square of %,d m in the city".formatted(width),
                AffineTransformation.scaleInstance(width / 2.0, width / 2.0)
                    .rotate(random.nextDouble(Math.PI))
                    .compose(metresFrom(fix.longitude(), fix.latitude()))
                    .transform(square(random.nextDouble(-1, 1), random.nextDouble(-1, 1), 1))));
      }
    }
    zones =
        new Zones(towns.bounds(), questions.stream().map(each -> Zone.of(each.outline())).toList());
    entries = new Entries(simulation, zones, towns.size());
    present = new int[zones.size()];
    sums = new long[zones.size()];
  }

  /** Gives the kinds of area that it sampled. */
  List<String> run() throws IOException, InterruptedException {
    Consumer<String> complaints = System.err::println;
    ClusterSpec spec = ClusterSpec.of(Parameters.defaults(towns.bounds(), ClockSource.FEED));
    try (ScratchCluster scratch = new ScratchCluster(spec, complaints)) {
      scratch.cluster().start(progress -> {});
      GatewayClient gateway = scratch.cluster().partner();
      play(scratch, START, NOW);
      List<JsonNode> forecasts = ask(gateway, END - 1);
      play(scratch, NOW, END);
      List<JsonNode> windows = ask(gateway, NOW);
      int[] visits = entries.visits();
      score(Asked.INSTANT, ask(gateway, END - 1), "mean", zone -> present[zone]);
      score(Asked.MEAN, windows, "mean", zone -> (double) sums[zone] / (END - NOW));
      score(Asked.VISITS, windows, "people", zone -> visits[zone]);
      score(Asked.FORECAST, forecasts, "mean", zone -> present[zone]);
    }
    return questions.stream().map(Question::kind).distinct().toList();
  }

  private void play(ScratchCluster scratch, long first, long end)
      throws IOException, InterruptedException {
    try (Feed feed =
        Feed.connect(scratch.cluster().feedFolder(), (tag, epoch, verdict, sent, answered) -> {})) {
      for (long epoch = first; epoch < end; epoch++) {
        feed.advanceTo(epoch);
        sendCity(feed, epoch);
        sendTowns(feed, epoch);
        if (epoch >= NOW) {
          entries.advanceTo(epoch);
          present = entries.present();
          Arrays.setAll(sums, zone -> sums[zone] + present[zone]);
        }
      }
    }
    new FreshnessProbe(simulation.city(), EPOCHS)
        .await(scratch.cluster().partner(), end - 1, System.currentTimeMillis() + WAIT_MILLIS);
  }

  private void sendCity(Feed feed, long epoch) {
    RoughPhones rough = new RoughPhones(simulation, EPOCHS);
    long millis = EPOCHS.referenceMillis(epoch);
    Fix fix = new Fix();
    for (int phone = 0; phone < simulation.phones(); phone++) {
      if (rough.isOn(phone, millis)) {
        simulation.locate(phone, millis, fix);
        Coordinate at = new Coordinate(fix.longitude(), fix.latitude());
        send(feed, phone, epoch, new Towns.Whereabouts(at, fix.speed(), fix.heading()));
      }
    }
  }

  private void sendTowns(Feed feed, long epoch) {
    double seconds = (epoch - START) * EPOCHS.lengthMillis() / 1000.0;
    for (int person = 0; person < towns.size(); person++) {
      Towns.Whereabouts where = towns.locate(person, seconds);
      send(feed, simulation.phones() + person, epoch, where);
      if (epoch >= NOW) {
        entries.move(simulation.phones() + person, where.at().x, where.at().y);
      }
    }
  }

  private void send(Feed feed, int phone, long epoch, Towns.Whereabouts where) {
    Coordinate fix = OutlineTrial.withGpsError(random, where.at());
    feed.send(
        0, HashCommon.murmurHash3(phone + 1L), epoch, fix.y, fix.x, where.speed(), where.heading());
  }

  /** Each area's answer about the epochs from one to the end. */
  private List<JsonNode> ask(GatewayClient gateway, long first) throws IOException {
    List<JsonNode> answers = new ArrayList<>();
    for (Question question : questions) {
      answers.add(
          gateway.count(
              Shapes.about(geoJson(question.outline()))
                  .put("from", EPOCHS.start(first).toString())
                  .put("to", EPOCHS.start(END).toString())));
    }
    return answers;
  }

  private static ObjectNode geoJson(Geometry polygon) {
    Geometry rings = polygon.getBoundary();
    return Json.MAPPER
        .createObjectNode()
        .put("type", "Polygon")
        .putPOJO(
            "coordinates",
            IntStream.range(0, rings.getNumGeometries())
                .mapToObj(ring -> Arrays.stream(rings.getGeometryN(ring).getCoordinates()))
                .map(ring -> ring.map(at -> List.of(at.x, at.y)).toList())
                .toList());
  }

  /** An answer with no estimate is out of range. */
  private void score(Asked asked, List<JsonNode> answers, String field, IntToDoubleFunction truth) {
    for (int zone = 0; zone < answers.size(); zone++) {
      if (present[zone] >= FEWEST_PEOPLE) {
        JsonNode said = answers.get(zone).path(field).path("estimate");
        Estimate estimate =
            new Estimate(
                said.path("value").asDouble(),
                said.path("low").asDouble(),
                said.path("high").asDouble(),
                EpochTotals.CURRENT_ESTIMATOR);
        String group = asked.group(questions.get(zone).kind());
        int people = (int) Math.round(truth.applyAsDouble(zone));
        samples.add(group, AccuracyMeasure.ERROR, 100.0 * (estimate.value() - people) / people);
        AccuracyMeasure.addRange(samples, group, estimate, people);
        AccuracyMeasure.addRatio(samples, group, estimate.isInSeriousDoubt() ? 0 : 1, 1);
      }
    }
  }
}
