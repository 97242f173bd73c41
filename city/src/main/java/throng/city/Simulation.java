package throng.city;

import java.time.LocalTime;
import throng.model.Epochs;

/**
 * A city's phones, numbered from 0, living through a scenario.
 *
 * <p>Where a phone is depends only on the constructor's arguments, its number and the time, which
 * may be before the start. So any process can carry any slice of the phones, and {@link Truth} can
 * work out afterwards what they reported. A simulation holds a few megabytes however many phones it
 * has, never changes, and may be shared by threads.
 */
public final class Simulation {
  /** In {@link Scenario#NIGHT}, the phone that drives through the outskirts. */
  public static final int LONE_DRIVER = 0;

  private static final int JITTER_MILLIS = 400;

  /** A phone's error in metres: a steady part, as from the walls around it, and a fresh part. */
  private static final double STEADY_ERROR = 5;

  private static final double FRESH_ERROR = 4;

  /** One fix in this many is bad, with {@link #BAD_ERROR} in place of the fresh part. */
  private static final int BAD_FIX_ONE_IN = 32;

  private static final double BAD_ERROR = 30;

  private final City city;
  private final int phones;
  private final long people;
  private final long midnightMillis;
  private final Population population;

  /** A simulation whose scenario opens at {@code startMillis}. */
  public Simulation(City city, Scenario scenario, long seed, int phones, long startMillis) {
    this(city, scenario, seed, phones, startMillis, scenario.opening());
  }

  /** A simulation in whose city it is {@code timeOfDay} at {@code startMillis}. */
  public Simulation(
      City city, Scenario scenario, long seed, int phones, long startMillis, LocalTime timeOfDay) {
    if (phones < 1) {
      throw new IllegalArgumentException("phones must be at least 1, not " + phones);
    }
    this.city = city;
    this.phones = phones;
    people = StatelessRandom.roll(seed, 0);
    midnightMillis = startMillis - timeOfDay.toSecondOfDay() * 1000L;
    long dice = StatelessRandom.roll(seed, 1);
    population =
        city == City.COUNTRY
            ? new CountryPopulation(scenario, dice)
            : new Residents(city, scenario, dice);
  }

  public City city() {
    return city;
  }

  public int phones() {
    return phones;
  }

  /** When a phone's timer is due in an epoch. Timers are spread evenly, in the phones' order. */
  public long dueMillis(int phone, Epochs epochs, long epoch) {
    return epochs.startMillis(epoch) + epochs.lengthMillis() * phone / phones;
  }

  /** Fills in where a phone really is. */
  public void locate(int phone, long timeMillis, Fix fix) {
    follow(phone, person(phone), timeMillis, fix);
    fix.accuracy = 0;
    place(0, 0, fix);
  }

  /**
   * Fills in what a phone reports for an epoch: a fix with GPS error, taken when its jittery timer
   * fires, but within the epoch.
   */
  public void report(int phone, Epochs epochs, long epoch, Fix fix) {
    long fired =
        dueMillis(phone, epochs, epoch)
            - StatelessRandom.below(noise(phone, epoch), 0, JITTER_MILLIS);
    measure(phone, epoch, Math.max(fired, epochs.startMillis(epoch)), 0, fix);
  }

  /** When it is some time of day in the city, on the first day. */
  long millisAt(LocalTime time) {
    return midnightMillis + time.toSecondOfDay() * 1000L;
  }

  long person(int phone) {
    return StatelessRandom.roll(people, phone);
  }

  /** Takes a fix, whose fresh error is {@code leastError} metres or that of GPS, if more. */
  void measure(int phone, long tick, long timeMillis, double leastError, Fix fix) {
    long person = person(phone);
    long noise = noise(phone, tick);
    follow(phone, person, timeMillis, fix);
    boolean bad = (noise & (BAD_FIX_ONE_IN - 1)) == 0;
    double error = Math.max(leastError, bad ? BAD_ERROR : FRESH_ERROR);
    double drift = bad ? 0.25 : 0.1;
    fix.accuracy = 1.5 * (error + STEADY_ERROR);
    fix.trace.vx += drift * StatelessRandom.bell(noise, 1);
    fix.trace.vy += drift * StatelessRandom.bell(noise, 2);
    place(
        STEADY_ERROR * StatelessRandom.bell(person, -2) + error * StatelessRandom.bell(noise, 3),
        STEADY_ERROR * StatelessRandom.bell(person, -3) + error * StatelessRandom.bell(noise, 4),
        fix);
  }

  private long noise(int phone, long tick) {
    return StatelessRandom.roll(person(phone) ^ people, tick);
  }

  private void follow(int phone, long person, long timeMillis, Fix fix) {
    fix.projection =
        population.follow(phone, person, (timeMillis - midnightMillis) * 1e-3, fix.trace);
    fix.timeMillis = timeMillis;
  }

  private static void place(double errorEast, double errorNorth, Fix fix) {
    Trace trace = fix.trace;
    fix.longitude = fix.projection.longitude(trace.x + errorEast);
    fix.latitude = fix.projection.latitude(trace.y + errorNorth);
    fix.speed = Math.sqrt(trace.vx * trace.vx + trace.vy * trace.vy);
    fix.heading = heading(trace.vx, trace.vy);
  }

  /** Within 0.3 degrees. {@code Math.atan2} alone would cost as much as the rest of a report. */
  private static double heading(double east, double north) {
    double sum = Math.abs(east) + Math.abs(north);
    if (sum == 0) {
      return 0;
    }
    double tangent = (Math.abs(east) - Math.abs(north)) / sum;
    double fromAxis = 45 + tangent * (45 + 15.64 * (1 - Math.abs(tangent)));
    double degrees = 180 - Math.copySign(90 + Math.copySign(90 - fromAxis, north), east);
    return degrees >= 360 ? 0 : degrees;
  }
}
