package throng.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Envelope;
import throng.gateway.answer.Answer;
import throng.gateway.answer.AnswerBuilder;
import throng.gateway.answer.AnswerJson;
import throng.gateway.history.StoredEpochReader;
import throng.gateway.history.SumCache;
import throng.gateway.question.Additions;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Series;
import throng.gateway.question.Window;
import throng.gateway.read.StorageReaders;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Role;
import throng.model.Rules;
import throng.model.VaguePhones;
import throng.protocol.CountProtocol;
import throng.protocol.PackedSummaries;
import throng.protocol.PlaceProtocol;
import throng.protocol.ReplicaReader;
import throng.testkit.World;

/** A long window that is read by the hour has the bytes that it has when read epoch by epoch. */
class HourSumsTest {
  private static final Epochs EPOCHS = new Epochs(150_000);
  private static final int HOUR = 24;
  private static final long END = EPOCHS.at(World.START_MILLIS);
  private static final long FIRST = END - 60 * HOUR;
  private static final Bounds WIDER = new Bounds(9.95, 45.0, 10.2, 45.14);
  private static final String SHAPE = GatewayCluster.wkt(GatewayCluster.STATION);
  private static final long SLOT = EPOCHS.slot(FIRST);
  private static final List<Place> PLACES =
      List.of(
          new Place(1, "always", SHAPE, Place.ALWAYS, Place.FOREVER),
          new Place(2, "for a while", SHAPE, SLOT + 5 * 12 + 7, SLOT + 52 * 12 + 3, 300_000),
          new Place(3, "late", SHAPE, SLOT + 49 * 12, Place.FOREVER));
  private static final List<Bounds> AREAS =
      List.of(
          GatewayCluster.STATION,
          new Bounds(9.9, 44.9, 10.3, 45.2),
          new Bounds(9.97, 45.03, 10.07, 45.09));
  private static final QuestionWorker AT_ONCE =
      new QuestionWorker() {
        @Override
        public <T> CompletableFuture<T> compute(Supplier<T> work) {
          return CompletableFuture.completedFuture(work.get());
        }
      };

  private final long seed = Long.getLong("seed", 1);
  private final SplittableRandom random = new SplittableRandom(seed);
  private final GatewayCluster cluster =
      new GatewayCluster(
          seed,
          new Parameters(
              GatewayCluster.BOUNDS,
              20,
              100,
              1600,
              List.of(1.4),
              EPOCHS.lengthMillis(),
              500,
              9 * 86_400_000L,
              ClockSource.FEED));
  private final FakePublisher publisher = cluster.publisher;

  @BeforeEach
  void namePlaces() {
    publisher.change(PLACES, cluster.world.catalog().keys());
    publisher.expiredBefore = FIRST - HOUR;
    Map<Place, RandomPlace> counts =
        Maps.toMap(PLACES, place -> new RandomPlace(place.id(), EPOCHS, random.nextLong()));
    publisher.placeBlocks =
        epoch ->
            List.of(
                new PlaceBlock(
                    epoch,
                    PlaceBlock.FIRST_PARTITION,
                    epoch < END - 150 ? FIRST : END - 150,
                    PLACES.stream()
                        .filter(place -> place.countedIn(EPOCHS.slot(epoch)))
                        .map(place -> counts.get(place).at(epoch, publisher.stamps))
                        .toList()));
  }

  @Test
  void throughUpgradesGapsLossesAndANewServiceArea() {
    publisher.followVersionOne();
    publish(0, 1.5);
    Rules rules = cluster.world.parameters().initialRules();
    publisher.follow(rules);
    publisher.stamps = false;
    publish(1.5, 7.25);
    publisher.stamps = true;
    publish(7.25, 10);
    publish(31, 33);
    publisher.follow(new Rules(rules.version(), WIDER, 20, 1, rules.carryMillis()));
    publish(48, 59.5);
    publisher.declareGap(publisher.releases().ceilingKey(END - 5 * HOUR + 9), END - 3 * HOUR);
    StorageReaders readers =
        StorageReaders.open(cluster.world.client("reader", Role.GATEWAY).context());
    SumCache cache = new SumCache(readers.follower());
    cluster.world.runFor(30_000);

    for (int i = 0; i < 150; i++) {
      QuestionPlan plan =
          randomPlan(readers.follower().frame(), readers.follower().range().newest());
      String byEpoch = answer(readers, cache, plan, Integer.MAX_VALUE);

      assertThat(answer(readers, cache, plan, 1)).as("seed %s, %s", seed, plan).isEqualTo(byEpoch);
      assertThat(answer(readers, cache, plan, 1)).as("again, %s", plan).isEqualTo(byEpoch);
    }
  }

  @Test
  void hoursThatHaveBeenSummedAreNotReadAgainUntilAGapIsDeclared() {
    publish(50, 56.5);
    List<String> grounds =
        List.of("'place':'always'", "'area':" + GatewayCluster.polygon(AREAS.get(2)));
    grounds.forEach(ground -> hourly(ground, "1h"));
    List<Object> reads = new ArrayList<>();
    cluster.world.tap(
        delivery ->
            Stream.of(
                    CountProtocol.COUNTS,
                    CountProtocol.COUNTS_WITHOUT_SPILLS,
                    PlaceProtocol.COLUMNS,
                    PackedSummaries.READ)
                .forEach(method -> delivery.request(method).ifPresent(reads::add)));

    grounds.forEach(ground -> assertThat(hourly(ground, "2h").get("series")).hasSize(3));
    assertThat(reads).isEmpty();

    publisher.declareGap(publisher.releases().ceilingKey(FIRST + 52 * HOUR), FIRST + 53 * HOUR);
    cluster.world.runFor(3000);
    grounds.forEach(
        ground ->
            assertThat(hourly(ground, "1h").at("/series/2/data_share").asText()).isEqualTo("0"));
  }

  @Test
  void aGatewaySumsTheServiceAreaBeforeItIsAsked() {
    publish(20, 21);
    publish(50, 56.5);
    cluster.gateways.get(0).restart();
    cluster.world.runFor(2 * WarmUp.MAX_MILLIS);
    List<Object> reads = new ArrayList<>();
    cluster.world.tap(delivery -> CountCalls.of(delivery).ifPresent(reads::add));

    JsonNode answer = hourly("'area':" + GatewayCluster.polygon(AREAS.get(1)), "1h");

    assertThat(answer.at("/mean/count").asInt()).isPositive();
    assertThat(reads).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'always','for a while','late'", "'late','for a while','always'"})
  void placesThatShareTheirCallsEachGetTheirOwnCounts(String names) {
    publish(50, 53.5);
    String window =
        "'from':'%s','to':'%s','step':'1h','people':true"
            .formatted(EPOCHS.start(FIRST + 50 * HOUR), EPOCHS.start(FIRST + 53 * HOUR));

    JsonNode answers =
        cluster
            .post("/v1/counts", "{'places':[%s],%s}".formatted(names, window))
            .json()
            .get("answers");

    assertThat(answers).hasSize(3);
    for (JsonNode answer : answers) {
      JsonNode alone =
          cluster.count(1, "{'place':%s,%s}".formatted(answer.get("id"), window)).json();
      assertThat(answer.get("series")).isEqualTo(alone.get("series"));
    }
  }

  private JsonNode hourly(String ground, String step) {
    return cluster
        .count(
            "{%s,'from':'%s','to':'%s','step':'%s'}"
                .formatted(
                    ground, EPOCHS.start(FIRST + 50 * HOUR), EPOCHS.start(FIRST + 56 * HOUR), step))
        .json();
  }

  private QuestionPlan randomPlan(ReferenceFrame frame, long newest) {
    int unit = List.of(1, 2, HOUR, HOUR).get(random.nextInt(4));
    long first = (FIRST + HOUR * 44L * random.nextInt(2) + random.nextInt(9 * HOUR)) / unit * unit;
    long end = Math.min(newest + 1, first + (long) unit * random.nextInt(1, 70 * HOUR / unit));
    Window window = new Window(first, end, newest);
    Place place = random.nextBoolean() ? PLACES.get(random.nextInt(PLACES.size())) : null;
    Bounds box = AREAS.get(random.nextInt(AREAS.size()));
    Area area =
        place != null
            ? Area.of(frame, place)
            : Area.ofView(frame, new Envelope(box.west(), box.east(), box.south(), box.north()));
    int step = List.of(0, 1, 6, 7, HOUR, HOUR, 24 * HOUR).get(random.nextInt(7));
    return new QuestionPlan(
        EPOCHS,
        List.of(new QuestionPlan.Part(first, end, area, place)),
        window,
        new Series(step, List.of(), Additions.NONE, null, false, step > 0 && random.nextBoolean()),
        false,
        List.of(),
        List.of());
  }

  private String answer(
      StorageReaders readers, SumCache cache, QuestionPlan plan, int fewestHours) {
    AnswerBuilder builder = new AnswerBuilder(plan);
    cluster.world.await(
        new StoredEpochReader(
                readers, cache, builder, new ReplicaReader.Timeouts(100, 5000), AT_ONCE)
            .read(fewestHours));
    Answer answer = builder.answer(Optional.empty());
    // The record's own text has the estimates before they are rounded.
    return new String(AnswerJson.write(answer), UTF_8) + answer;
  }

  /** Takes hours after the first. */
  private void publish(double from, double to) {
    for (long epoch = FIRST + (long) (from * HOUR); epoch < FIRST + (long) (to * HOUR); epoch++) {
      boolean calm = epoch / HOUR % 3 != 0;
      publisher.admitted =
          calm || random.nextInt(4) > 0 ? Completeness.WHOLE : random.nextInt(5000, 9000);
      publisher.completeness =
          calm ? Completeness.COMPLETE : random.nextBoolean() ? null : shortInADistrict();
      publisher.state(new VaguePhones(20_000, random.nextInt(600), random.nextInt(600)));
      switch (random.nextInt(40)) {
        case 0 -> publisher.publishGap(epoch);
        case 1 -> {}
        default -> publisher.publish(epoch);
      }
    }
  }

  private Completeness shortInADistrict() {
    int missing = random.nextInt(3000);
    return new Completeness(
        Completeness.WHOLE,
        Completeness.WHOLE,
        new Completeness.Patch(0, 20_000, missing, Completeness.State.COMPLETE),
        List.of(
            new Completeness.Patch(
                publisher.grid().district(random.nextInt(publisher.grid().tiles())),
                5000,
                missing,
                Completeness.State.SHORT)),
        List.of(),
        List.of());
  }
}
