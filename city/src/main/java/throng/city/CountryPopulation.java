package throng.city;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The people of {@link City#COUNTRY}: in its cities, on its motorways and in the countryside. */
final class CountryPopulation implements Population {
  private static final double IN_CITIES = 0.88;
  private static final double ON_MOTORWAYS = 0.02;

  /** A city's share is rounded to one part in this many. */
  private static final int LOTS = 1 << 14;

  private record Town(Projection projection, Residents residents) {}

  private final List<Town> lots = new ArrayList<>();
  private final List<Motorway> motorways;
  private final List<Projection> villages;
  private final Villagers villagers = new Villagers();
  private final Scenario scenario;

  /** The scenario happens in the capital. Elsewhere it is an ordinary day. */
  CountryPopulation(Scenario scenario, long dice) {
    this.scenario = scenario;
    CountryMap map = new CountryMap();
    motorways = map.motorways();
    villages = map.villages();
    Map<CountryMap.Size, Residents> plans = new EnumMap<>(CountryMap.Size.class);
    double upTo = 0;
    for (CountryMap.Site site : map.sites()) {
      Residents residents =
          site.rank() == 1
              ? new Residents(City.COUNTRY, scenario, dice)
              : plans.computeIfAbsent(site.size(), size -> residents(size, dice));
      Town town = new Town(site.projection(), residents);
      upTo += site.share();
      while (lots.size() < Math.round(upTo * LOTS)) {
        lots.add(town);
      }
    }
  }

  @Override
  public Projection follow(int phone, long person, double now, Trace trace) {
    if (scenario == Scenario.NIGHT && phone == Simulation.LONE_DRIVER) {
      return lots.get(0).residents.follow(phone, person, now, trace);
    }
    double kind = StatelessRandom.unit(person, -5);
    if (kind < IN_CITIES) {
      Town town = pick(lots, person);
      town.residents.follow(phone, person, now, trace);
      return town.projection;
    }
    if (kind < IN_CITIES + ON_MOTORWAYS) {
      Motorway motorway = pick(motorways, person);
      motorway.follow(person, now, trace);
      return motorway.projection();
    }
    villagers.follow(person, now, trace);
    return pick(villages, person);
  }

  private static <T> T pick(List<T> choices, long person) {
    return choices.get(StatelessRandom.below(person, -6, choices.size()));
  }

  private static Residents residents(CountryMap.Size size, long dice) {
    Railway railway = City.COUNTRY.railway().withStops(size.stops);
    return new Residents(
        City.COUNTRY,
        size.reach,
        railway,
        Scenario.RUSH,
        StatelessRandom.roll(dice, size.lastRank));
  }
}
