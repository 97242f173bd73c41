package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.locationtech.jts.geom.Envelope;
import throng.city.Fix;
import throng.cloak.CellTally;
import throng.index.area.ExcludedCells;
import throng.index.area.ExcludedGround;
import throng.index.counts.OpenGroundRest;
import throng.index.geometry.Polygons;
import throng.model.Exclusion;
import throng.model.Motions;
import throng.model.Wgs84;

/**
 * Looks for one visitor, or a crowd, that spends an hour on excluded ground at a random address.
 */
final class ExclusionObserver {
  static final int CROWD = 400;

  private static final int HOUR = 360;
  private static final int STEPS_A_LOOK = 60;

  /** The building is a square around the address, this far each way. */
  private static final double BUILDING_METRES = 15;

  /** How far from the address the operator's square reaches, in metres. */
  enum Drawing {
    NOT_EXCLUDED(0),
    THE_BUILDING(BUILDING_METRES),
    WITH_50_METRES_AROUND(BUILDING_METRES + 50);

    final double metres;

    Drawing(double metres) {
      this.metres = metres;
    }
  }

  /**
   * How much a weight was higher in the middle hour than in those before and after.
   *
   * @param unexplained the rest object, less what the manifest says that the tiles left to it
   * @param lostByRegions the fall in all regions' weight, which every way of excluding shows
   */
  record Rise(double tile, double rest, double unexplained, double lostByRegions) {}

  private final Phones phones;
  private final long[] homes;

  /** Every phone's key, each ten minutes for three hours. */
  private final List<long[]> looks;

  ExclusionObserver(Phones phones) {
    this.phones = phones;
    looks =
        IntStream.range(0, 3 * HOUR / STEPS_A_LOOK)
            .mapToObj(look -> phones.keys(phones.all(), look * STEPS_A_LOOK))
            .toList();
    homes = looks.get(0);
  }

  /** The log odds of a stay that was made, for an observer who knows every other report. */
  double visitor(Drawing drawing, double holdback, long secret) {
    SplittableRandom random = new SplittableRandom(secret);
    Neighbourhood around = new Neighbourhood(phones, homes, random);
    int host = around.sleeper(HOUR, random);
    ExcludedCells ground = groundAt(home(host), drawing);
    long[] stay = without(ground, phones.trail(host, 0, HOUR));
    Long2DoubleMap strays = Claim.shares(stay);
    long[] keys = new long[3 * HOUR];
    Arrays.fill(keys, Phones.SILENT);
    System.arraycopy(stay, 0, keys, HOUR, HOUR);
    Claim claim =
        new Claim(
            phones,
            keys.length,
            HOUR,
            step -> keys[step] == Phones.SILENT ? Long2DoubleMaps.EMPTY_MAP : strays,
            step -> keys[step]);
    IdentityHashMap<Crowd, Crowd> neighbours = new IdentityHashMap<>();
    Proxies proxies = new Proxies(phones, holdback, secret);
    for (int step = 0; step < keys.length; step++) {
      Crowd others = neighbours.computeIfAbsent(around.crowd(step), all -> without(ground, all));
      Crowd visitor = Crowd.of(phones.grid, keys[step]);
      Release release = proxies.release(step, others, visitor);
      claim.see(step, release, release.pools(others, visitor));
    }
    return claim.logOdds();
  }

  /**
   * What a partner who knows no report sees when so many phones, from all over the city, spend the
   * middle hour in the building. They keep their GPS errors and silences, and their ways there are
   * left out.
   */
  Rise crowd(Drawing drawing, int size, long secret) {
    SplittableRandom random = new SplittableRandom(secret);
    Fix address = home(random.nextInt(homes.length));
    ExcludedCells ground = groundAt(address, drawing);
    long tile = phones.region(phones.key(address), phones.grid.topLevel());
    int[] members = random.ints(0, homes.length).distinct().limit(size).toArray();
    Proxies proxies = new Proxies(phones, 1, secret);
    double inTile = 0;
    double inRest = 0;
    double unexplained = 0;
    double inRegions = 0;
    for (int look = 0; look < looks.size(); look++) {
      int step = look * STEPS_A_LOOK;
      boolean gathered = step / HOUR == 1;
      long[] keys = looks.get(look).clone();
      for (int member : gathered ? members : new int[0]) {
        keys[member] = keys[member] < 0 ? keys[member] : keyIn(address, member, step);
      }
      Release release = proxies.release(step, Crowd.of(phones.grid, without(ground, keys)));
      long total = Arrays.stream(keys).filter(key -> key != Phones.SILENT).count();
      double weight = (gathered ? 3 : -1.5) / looks.size();
      Long2IntMap sums = release.sums();
      int released = release.weights().values().intStream().sum();
      inTile += weight * sums.get(tile);
      inRest += weight * (total - released);
      inRegions += weight * released;
      int top = phones.grid.topLevel();
      long inBlank =
          Arrays.stream(without(ground, keys))
              .filter(key -> key >= 0 && sums.get(phones.region(key, top)) == 0)
              .count();
      long releasing =
          sums.keySet().longStream().filter(region -> phones.grid.level(region) == top).count();
      double leftOvers = OpenGroundRest.leftOver(release.rules()) * releasing;
      unexplained +=
          weight * (total - released - leftOvers - proxies.stated((int) inBlank, release.epoch()));
    }
    return new Rise(inTile, inRest, unexplained, -inRegions);
  }

  /** A phone's key at its own seat in the building, with the error that its fix has in a step. */
  private long keyIn(Fix address, int phone, int step) {
    Fix reported = new Fix();
    Fix real = new Fix();
    phones.rough.report(phone, phones.epoch(step), reported);
    phones.simulation.locate(phone, reported.timeMillis(), real);
    Envelope building = square(address, BUILDING_METRES);
    SplittableRandom seat = new SplittableRandom(phone);
    double longitude = seat.nextDouble(building.getMinX(), building.getMaxX());
    double latitude = seat.nextDouble(building.getMinY(), building.getMaxY());
    long cell =
        phones.grid.cellAt(
            Phones.units(longitude + reported.longitude() - real.longitude()),
            Phones.units(latitude + reported.latitude() - real.latitude()));
    return cell < 0 ? Phones.NOWHERE : CellTally.key(cell, Motions.STILL);
  }

  private Fix home(int phone) {
    Fix fix = new Fix();
    phones.simulation.locate(phone, phones.epochs.startMillis(phones.epoch(0)), fix);
    return fix;
  }

  private ExcludedCells groundAt(Fix address, Drawing drawing) {
    String shape = Polygons.FACTORY.toGeometry(square(address, drawing.metres)).toText();
    return new ExcludedGround(
            phones.grid,
            drawing.metres == 0 ? List.of() : List.of(new Exclusion(1, "ground", shape, 0, 1)))
        .in(0);
  }

  private static Envelope square(Fix middle, double metres) {
    Envelope square =
        new Envelope(middle.longitude(), middle.longitude(), middle.latitude(), middle.latitude());
    square.expandBy(
        metres / Wgs84.metresPerDegreeOfLongitude(middle.latitude()),
        metres / Wgs84.metresPerDegreeOfLatitude(middle.latitude()));
    return square;
  }

  private Crowd without(ExcludedCells ground, Crowd crowd) {
    long[] keys =
        crowd.users().long2IntEntrySet().stream()
            .flatMapToLong(each -> LongStream.generate(each::getLongKey).limit(each.getIntValue()))
            .toArray();
    return Crowd.of(phones.grid, without(ground, keys));
  }

  private static long[] without(ExcludedCells ground, long[] keys) {
    return Arrays.stream(keys)
        .map(key -> key >= 0 && ground.contains(Phones.cell(key)) ? Phones.NOWHERE : key)
        .toArray();
  }
}
