package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.Motions;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.PlaceHoldback;
import throng.model.PlaceNotes;
import throng.model.Rest;
import throng.model.VisitorLadder;

/**
 * Publishes what the proxies would count of crowds that come to the station and go, less a seeded
 * holdback. Epochs count from {@code START}.
 */
final class StationCrowds {
  static final int ALWAYS = 1_000_000;
  static final int SLOT = 30;

  /** A crowd whose name starts so is only seen moving at the edge. */
  static final String AT_EDGE = "at the edge";

  /** The least that a note adds to a stored number. */
  private static final int FLOOR = 19;

  private record Stay(String crowd, int phones, long first, long end, boolean isVisit) {}

  final GatewayCluster cluster;
  final Place named;
  private final List<Stay> stays = new ArrayList<>();
  private final List<Stay> unproved = new ArrayList<>();
  private final SplittableRandom random;
  private long lastEpoch = Long.MAX_VALUE;
  private long firstFault = -ALWAYS;
  private long lastFault = -ALWAYS;

  /** Whether its blocks have notes, as those of release 0.4.0 did not. */
  boolean noted = true;

  /** The phones in the whole service area. */
  int phones = 1_000_000;

  /** The first epoch that the proxies remember. */
  long since = -ALWAYS;

  /** Whether the gate lets the visits be released. */
  boolean gateOpen = true;

  /** The phones that have come in with no visit left. */
  int refused;

  int place = 1;

  /** Those of the phones who are 2 km west of the station, and drive at it at 15 m/s. */
  int driving;

  /** Those of them who stand in the station, as its cells show. */
  int standing;

  /** The level of their region. From 4 on it reaches beyond the station. */
  int standingLevel;

  StationCrowds(long seed, long minStayMillis) {
    this(seed, minStayMillis, new GatewayCluster(1, ClockSource.FEED));
  }

  StationCrowds(long seed, long minStayMillis, GatewayCluster cluster) {
    this.cluster = cluster;
    random = new SplittableRandom(seed);
    String shape = GatewayCluster.wkt(GatewayCluster.STATION);
    named = new Place(1, "Quay Station", shape, Place.ALWAYS, Place.FOREVER, minStayMillis);
    cluster.publisher.change(List.of(named), cluster.world.catalog().keys());
    cluster.publisher.placeBlocks = epoch -> List.of(block(epoch - START));
  }

  /** Stays of one crowd are of the same phones. They came a {@code min_stay} before the first. */
  StationCrowds stay(String crowd, int itsPhones, long first, long end) {
    stays.add(new Stay(crowd, itsPhones, first, end, true));
    return waits(itsPhones, first - named.minStayMillis() / 10_000, first);
  }

  /** Phones that are inside, and have yet to prove their stay. */
  StationCrowds waits(int itsPhones, long first, long end) {
    unproved.add(new Stay("", itsPhones, first, end, false));
    return this;
  }

  /** A stay of phones that are back from a silence, and have no visit left. */
  StationCrowds wake(String crowd, int itsPhones, long first, long end) {
    stays.add(new Stay(crowd, itsPhones, first, end, false));
    return this;
  }

  /** All who are not driving or standing are stored in a far corner, so that they have no say. */
  void publish(long first, long end) {
    Grid grid = cluster.world.parameters().grid(cluster.world.parameters().initialRules());
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    objects.add(
        CloakedObjects.key(grid.regionAt(0, 1, 1), Motions.STILL),
        phones - driving - standing - 100);
    if (standing > 0) {
      long hall =
          grid.regionOfCell(
              grid.nearestCell((int) grid.x(10.082), (int) grid.y(45.057)), standingLevel);
      objects.add(CloakedObjects.key(hall, Motions.STILL), standing);
    }
    if (driving > 0) {
      long road = grid.regionOfCell(grid.nearestCell((int) grid.x(10.05), (int) grid.y(45.057)), 1);
      int east = cluster.world.parameters().motions().classify(1500, 9000);
      objects.add(CloakedObjects.key(road, east), driving);
    }
    for (long epoch = first; epoch < end; epoch++) {
      cluster.publisher.publish(START + epoch, objects.build(), () -> new Rest(grid.extent(), 100));
    }
  }

  JsonNode ask(long first, long end) {
    return cluster
        .count(
            "{'place':'Quay Station','from':'%s','to':'%s'}"
                .formatted(time(START + first), time(START + end)))
        .json();
  }

  JsonNode nextQuarter() {
    return cluster.count("{'place':'Quay Station','from':'now','to':'+15m','step':'1m'}").json();
  }

  /** That some numbers' range holds the truth, and their value is within a share of it. */
  static void assertNear(JsonNode numbers, int truth, double share) {
    assertHolds(numbers, truth);
    assertThat(numbers.at("/estimate/value").asDouble())
        .as("%s", numbers)
        .isBetween(truth * (1 - share), truth * (1 + share));
  }

  static void assertHolds(JsonNode numbers, int truth) {
    assertThat(numbers.get("estimate").isObject()).as("%s", numbers).isTrue();
    assertThat(truth)
        .as("%s", numbers)
        .isBetween(numbers.at("/estimate/low").asInt(), numbers.at("/estimate/high").asInt());
  }

  private PlaceBlock block(long epoch) {
    long end = START + epoch + 1;
    long[] starts = end % SLOT == 0 ? VisitorLadder.starts(end / SLOT) : new long[0];
    long midnight = epoch - Math.floorMod(START + epoch, 8640);
    int visits =
        stays.stream()
            .filter(Stay::isVisit)
            .filter(during(midnight, epoch))
            .mapToInt(Stay::phones)
            .sum();
    int present = less(visitors(epoch, epoch), PlaceHoldback.PRESENT);
    int came = gateOpen ? less(visits, PlaceHoldback.VISITS) : 0;
    PlaceBlock.Entry entry =
        new PlaceBlock.Entry(
            place,
            1,
            present,
            came,
            ImmutableIntArray.copyOf(
                Arrays.stream(starts)
                    .mapToInt(slot -> visitors(slot * SLOT - START, epoch))
                    .map(count -> less(count, PlaceHoldback.VISITORS))),
            noted ? notes(epoch, present, came) : null);
    return new PlaceBlock(
        START + epoch, PlaceBlock.partitionOf(place), START + since, List.of(entry));
  }

  private PlaceNotes notes(long epoch, int present, int visits) {
    FakePublisher publisher = cluster.publisher;
    long settling = Place.settlingEpochs(new Epochs(10_000), named.minStayMillis(), 30_000);
    if (epoch - 4 > lastEpoch
        || publisher.admitted < Completeness.WHOLE
        || publisher.wholeShards < FakePublisher.SHARDS
        || !publisher.districts.isEmpty()) {
      firstFault = epoch - lastFault > settling ? Math.min(lastEpoch, epoch - 1) + 1 : firstFault;
      lastFault = epoch;
    }
    lastEpoch = epoch;
    boolean settled = epoch - Math.max(since, lastFault) >= settling;
    boolean due =
        epoch - since < settling || (epoch - firstFault) * 10_000 >= named.minStayMillis();
    int overdue = Math.min(waiting(epoch), waiting(due ? epoch : firstFault - 1));
    int spent = stays.stream().filter(stay -> !stay.isVisit).mapToInt(Stay::phones).sum();
    int[] returns = new int[PlaceNotes.RETURN_AGES.length()];
    for (Stay stay : stays) {
      if (stay.isVisit && stay.first <= epoch && slot(stay.first) == slot(epoch)) {
        stays.stream()
            .filter(old -> old.crowd.equals(stay.crowd) && since < old.end && old.end <= stay.first)
            .mapToLong(old -> slot(epoch) - slot(old.end - 1))
            .min()
            .ifPresent(age -> returns[band(age)] += stay.phones);
      }
    }
    int ended = atEdge(stay -> stay.end <= epoch);
    int skirted = different(stay -> stay.end <= epoch && stay.crowd.startsWith(AT_EDGE));
    int base = Math.max(present, visits);
    return new PlaceNotes(
        settled,
        settled
            ? added(base, refused, PlaceHoldback.NOTES)
            : added(base + Math.max(FLOOR, refused), overdue, PlaceHoldback.NOTES),
        note(refused + spent),
        ImmutableIntArray.copyOf(Arrays.stream(returns).map(this::note)),
        present > 0 ? added(base, atEdge(during(epoch, epoch)), PlaceHoldback.NOTES) : 0,
        visits > 0 ? added(visits, skirted < 119 ? skirted : ended, PlaceHoldback.VISITS) : 0);
  }

  private int atEdge(Predicate<Stay> when) {
    return stays.stream()
        .filter(when.and(stay -> stay.crowd.startsWith(AT_EDGE)))
        .mapToInt(Stay::phones)
        .sum();
  }

  private int waiting(long epoch) {
    return unproved.stream().filter(during(epoch, epoch)).mapToInt(Stay::phones).sum();
  }

  /** With no more the holdback is its mean, and takes no draw. */
  private int added(int stored, int more, PlaceHoldback kind) {
    return more == 0
        ? orBlank(stored + FLOOR - kind.spec(1).at(0))
        : less(stored + Math.max(FLOOR, more), kind);
  }

  private int note(int count) {
    return count == 0 ? 0 : less(count, PlaceHoldback.NOTES);
  }

  private static int band(long age) {
    return IntStream.range(0, PlaceNotes.RETURN_AGES.length())
        .filter(band -> age <= PlaceNotes.RETURN_AGES.get(band))
        .findFirst()
        .orElseThrow();
  }

  private static long slot(long epoch) {
    return Math.floorDiv(START + epoch, SLOT);
  }

  private int visitors(long first, long last) {
    return different(during(first, last));
  }

  private int different(Predicate<Stay> which) {
    return stays.stream()
        .filter(which)
        .map(stay -> new Stay(stay.crowd, stay.phones, 0, 0, true))
        .distinct()
        .mapToInt(Stay::phones)
        .sum();
  }

  private Predicate<Stay> during(long first, long last) {
    return stay -> stay.first <= last && stay.end > Math.max(since, first);
  }

  private int less(int count, PlaceHoldback kind) {
    HoldbackSpec spec = kind.spec(1);
    return orBlank(count - spec.at(random.nextGaussian()));
  }

  private static int orBlank(int left) {
    return left < 20 ? 0 : left;
  }
}
