package throng.city;

/** The people of one city's plan, and which routine each follows. */
final class Residents implements Population {
  private static final double COMMUTERS = 0.60;
  private static final double DRIVERS = 0.11;

  private final Projection projection;
  private final Roads roads;
  private final Scenario scenario;
  private final Commuters commuters;
  private final Errands errands;
  private final Fans fans;
  private final Drivers drivers;
  private final Routine loneDriver;

  Residents(City city, Scenario scenario, long dice) {
    this(city, city.reach(), city.railway(), scenario, dice);
  }

  /** A city's plan at another size. Only the full size has a stadium, and so fans. */
  Residents(City city, double reach, Railway railway, Scenario scenario, long dice) {
    this.scenario = scenario;
    projection = city.projection();
    roads = city.roads();
    Buildings buildings = new Buildings(reach, city.ground(), dice);
    commuters = new Commuters(roads, railway, buildings);
    errands = new Errands(city, buildings);
    fans = new Fans(city, buildings);
    drivers = new Drivers(city, buildings);
    loneDriver = drivers::followLoneDriver;
  }

  @Override
  public Projection follow(int phone, long person, double now, Trace trace) {
    routine(phone, person).follow(person, now, trace);
    roads.lay(trace);
    return projection;
  }

  private Routine routine(int phone, long person) {
    if (scenario == Scenario.STADIUM && phone % 200 < 3) {
      return fans;
    }
    if (scenario == Scenario.NIGHT && phone == Simulation.LONE_DRIVER) {
      return loneDriver;
    }
    double kind = StatelessRandom.unit(person, -4);
    return kind < COMMUTERS ? commuters : kind < COMMUTERS + DRIVERS ? drivers : errands;
  }
}
