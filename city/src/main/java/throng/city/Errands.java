package throng.city;

/**
 * People who are mostly at home. Each one's days are cut into spells of two hours, and in a spell
 * they may go somewhere near, on foot or by car, and come back.
 */
final class Errands implements Routine {
  private static final double SPELL = 2 * HOUR;

  /** The chance of going out, by the hour in which the spell starts. */
  private static final double[] GOING_OUT = {
    0.004, 0.002, 0.002, 0.003, 0.01, 0.04, 0.12, 0.25, 0.35, 0.4, 0.45, 0.45,
    0.45, 0.45, 0.45, 0.5, 0.5, 0.45, 0.35, 0.25, 0.15, 0.08, 0.03, 0.01
  };

  private final Roads roads;
  private final Buildings buildings;

  Errands(City city, Buildings buildings) {
    roads = city.roads();
    this.buildings = buildings;
  }

  @Override
  public void follow(long person, double now, Trace trace) {
    double phase = StatelessRandom.below(person, 5, (int) SPELL);
    double start = Math.floor((now - phase) / SPELL) * SPELL + phase;
    long spell = Routine.occasion(person, start);
    Point home = buildings.home(person);
    if (StatelessRandom.unit(spell, 3)
        >= GOING_OUT[(int) ((start - Routine.midnight(start)) / HOUR)]) {
      trace.stay(home);
      return;
    }
    boolean walks = StatelessRandom.unit(spell, 4) < 0.55;
    Point shop = buildings.near(home, walks ? 700 : 5000, spell);
    double back = start + StatelessRandom.between(spell, 5, 50, 70) * MINUTE;
    boolean homeward = now >= back;
    trace.start(homeward ? shop : home, homeward ? back : start, now);
    long way = StatelessRandom.roll(spell, 6);
    if (walks) {
      roads.stroll(trace, homeward ? home : shop, Routine.walkingSpeed(person), way);
    } else {
      roads.drive(trace, homeward ? home : shop, way);
    }
  }
}
