package throng.checker.evidence;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import throng.client.Report;
import throng.cluster.folder.PlaceDefinition;
import throng.model.Zone;
import throng.model.Zoning;

/**
 * Phones that go from site to site by a script, so that their trips and visits are known. Each site
 * has a zone of its own. Times are minutes from the start.
 */
public final class Itineraries {
  public static final int MINUTES = 105;

  /** A stop of this length or more is a stay. None is within two minutes of the rule's 15. */
  public static final int STAY_MINUTES = 17;

  /** The last two are for the shuttlers alone. */
  private static final int SITES = 10;

  private static final int COMMON_SITES = 8;
  private static final List<Integer> PLACES = List.of(1, 4, 6);
  private static final double LATITUDE = 45;
  private static final double SITE_DEGREES = 0.02;
  private static final double PLACE_DEGREES = 0.002;

  /** Between its stops a phone drives here, north of all sites. */
  private static final double ROAD_LATITUDE = 45.05;

  /** The phone is at the site from one minute until another, which may be the end. */
  public record Stop(int site, int from, int until) {
    public boolean isStay() {
      return until - from >= STAY_MINUTES;
    }

    public boolean isAtPlace() {
      return PLACES.contains(site);
    }

    public String place() {
      return "place-" + site;
    }

    public Zone zone() {
      return zoneOf(site);
    }
  }

  private final List<List<Stop>> phones = new ArrayList<>();

  /** Beside the others, k - 1 phones shuttle between two sites. They must show in no number. */
  public Itineraries(long seed, int count, int k) {
    Random random = new Random(seed);
    for (int phone = 0; phone < count; phone++) {
      List<Stop> stops = new ArrayList<>();
      int site = random.nextInt(COMMON_SITES);
      for (int from = 0; from < MINUTES; ) {
        boolean brief = from > 0 && random.nextInt(3) == 0;
        int until = from + (brief ? 2 + random.nextInt(8) : STAY_MINUTES + random.nextInt(15));
        // A stop that the end cuts short would be neither.
        until = until + STAY_MINUTES + 6 > MINUTES ? MINUTES : until;
        stops.add(new Stop(site, from, until));
        from = until + 2 + random.nextInt(4);
        // Near sites are busier than far ones, so that some numbers are small.
        site = (site + 1 + (int) (7 * Math.pow(random.nextDouble(), 4))) % COMMON_SITES;
      }
      phones.add(stops);
    }
    List<Stop> shuttle =
        IntStream.range(0, 5)
            .mapToObj(
                i ->
                    new Stop(COMMON_SITES + i % 2, 19 * i, i < 4 ? 19 * i + STAY_MINUTES : MINUTES))
            .toList();
    phones.addAll(Collections.nCopies(k - 1, shuttle));
  }

  public List<List<Stop>> phones() {
    return phones;
  }

  public Report report(int phone, int minute, long millis) {
    String id = FeedSpec.PHONE_PREFIX + phone;
    return phones.get(phone).stream()
        .filter(stop -> stop.from <= minute && minute < stop.until)
        .map(stop -> new Report(id, millis, LATITUDE, longitude(stop.site), 0, 0))
        .findFirst()
        .orElseGet(() -> new Report(id, millis, ROAD_LATITUDE, longitude(minute % SITES), 12, 90));
  }

  public static Zoning zoning() {
    return Zoning.of(IntStream.range(0, SITES).mapToObj(Itineraries::zoneOf).toList());
  }

  public static Map<String, PlaceDefinition> places() {
    Map<String, PlaceDefinition> places = new LinkedHashMap<>();
    for (int site : PLACES) {
      String name = new Stop(site, 0, 0).place();
      places.put(name, new PlaceDefinition(name, square(site, PLACE_DEGREES), 0));
    }
    return places;
  }

  private static Zone zoneOf(int site) {
    return new Zone("z" + site, "g" + site / 2, "r" + site / 4, square(site, SITE_DEGREES / 2));
  }

  private static double longitude(int site) {
    return 9.9 + site * SITE_DEGREES;
  }

  private static String square(int site, double half) {
    return "POLYGON ((%1$s %3$s, %2$s %3$s, %2$s %4$s, %1$s %4$s, %1$s %3$s))"
        .formatted(
            longitude(site) - half, longitude(site) + half, LATITUDE - half, LATITUDE + half);
  }
}
