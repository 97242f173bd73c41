package throng.city;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Where the cities, motorways, villages and named places of {@link City#COUNTRY} are. */
final class CountryMap {
  static final int CITIES = 200;
  static final int PLACES = 10_000;

  private static final int VILLAGES = 16_384;
  private static final double HALF_WIDTH = 500_000;
  private static final long DICE = 0;
  private static final int MOTORWAYS_A_CITY = 2;
  private static final int MIN_PLACES = 10;
  private static final double SQUARES_EVERY = 400;

  /** The plans that cities are built to, each for the ranks up to its last. */
  enum Size {
    LARGE(8, 29_000, 9),
    MEDIUM(50, 14_000, 4),
    SMALL(CITIES, 8000, 3);

    final int lastRank;
    final double reach;
    final int stops;

    Size(int lastRank, double reach, int stops) {
      this.lastRank = lastRank;
      this.reach = reach;
      this.stops = stops;
    }

    static Size of(int rank) {
      return rank <= LARGE.lastRank ? LARGE : rank <= MEDIUM.lastRank ? MEDIUM : SMALL;
    }
  }

  /** A city, ranked by its people from 1. */
  record Site(int rank, Point at, Projection projection) {
    Size size() {
      return Size.of(rank);
    }

    /** Its share of those who live in cities, by Zipf's law. */
    double share() {
      return 1 / (rank * HARMONIC);
    }
  }

  private static final double HARMONIC =
      IntStream.rangeClosed(1, CITIES).mapToDouble(rank -> 1.0 / rank).sum();

  private final Projection projection = City.COUNTRY.projection();
  private final List<Site> sites = new ArrayList<>();

  CountryMap() {
    sites.add(new Site(1, new Point(0, 0), projection));
    for (int attempt = 0; sites.size() < CITIES; attempt++) {
      Point at = anywhere(2 * Size.LARGE.reach, StatelessRandom.roll(DICE, attempt));
      double reach = Size.of(sites.size() + 1).reach;
      if (sites.stream().allMatch(s -> at.distance(s.at) > 1.6 * (reach + s.size().reach))) {
        sites.add(new Site(sites.size() + 1, at, projection.at(at)));
      }
    }
  }

  /** The largest first. */
  List<Site> sites() {
    return sites;
  }

  /** Each city is joined to the nearest that are larger, so all are connected. */
  List<Motorway> motorways() {
    List<Motorway> motorways = new ArrayList<>();
    for (Site site : sites) {
      sites.subList(0, site.rank - 1).stream()
          .sorted(Comparator.comparingDouble(larger -> larger.at.distance(site.at)))
          .limit(MOTORWAYS_A_CITY)
          .forEach(larger -> motorways.add(motorway(site, larger)));
    }
    return motorways;
  }

  List<Projection> villages() {
    return IntStream.range(0, VILLAGES)
        .mapToObj(i -> projection.at(anywhere(2 * Villagers.REACH, StatelessRandom.roll(~DICE, i))))
        .toList();
  }

  /** The capital's station and stadium, every other main station, and squares in each centre. */
  List<Landmark> landmarks() {
    City capital = City.COUNTRY;
    List<Landmark> landmarks = new ArrayList<>(List.of(capital.station(), capital.stadium()));
    for (Site site : sites.subList(1, CITIES)) {
      String name = "City " + site.rank + " Station";
      landmarks.add(capital.landmark(name, capital.stationCorners(), site.projection));
    }
    List<Point> spots = spotsFromTheMiddle();
    int shared = PLACES - landmarks.size() - MIN_PLACES * CITIES;
    // The capital comes last, and takes what rounding has left.
    for (int i = CITIES - 1; i >= 0; i--) {
      Site site = sites.get(i);
      int squares = i == 0 ? PLACES - landmarks.size() : MIN_PLACES + (int) (shared * site.share());
      for (int square = 0; square < squares; square++) {
        Point at = spots.get(square);
        double half = StatelessRandom.between(site.rank, square, 60, 180);
        List<Point> corners =
            List.of(
                at.plus(-half, -half),
                at.plus(half, -half),
                at.plus(half, half),
                at.plus(-half, half));
        String name = "City " + site.rank + " Square " + (square + 1);
        landmarks.add(capital.landmark(name, corners, site.projection));
      }
    }
    return landmarks;
  }

  private static List<Point> spotsFromTheMiddle() {
    List<Point> spots = new ArrayList<>();
    int side = (int) Math.sqrt(PLACES) / 2;
    for (int x = -side; x <= side; x++) {
      for (int y = -side; y <= side; y++) {
        spots.add(new Point(x * SQUARES_EVERY, y * SQUARES_EVERY));
      }
    }
    spots.sort(Comparator.comparingDouble(new Point(0, 0)::distance));
    return spots;
  }

  private Motorway motorway(Site from, Site to) {
    Projection own =
        projection.at(new Point((from.at.x() + to.at.x()) / 2, (from.at.y() + to.at.y()) / 2));
    return new Motorway(own, own.originOf(from.projection), own.originOf(to.projection));
  }

  private static Point anywhere(double margin, long dice) {
    return new Point(0, 0).scatter(HALF_WIDTH - margin, dice);
  }
}
