package throng.checker.load;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Reading;
import throng.checker.evidence.ReportSheet;
import throng.checker.promise.CountedCheck;
import throng.city.City;
import throng.city.Fix;
import throng.city.Landmark;
import throng.city.RoughPhones;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;

/**
 * A run's phones, and the feeds by which they report. Every other phone is {@linkplain RoughPhones
 * rough}, and the rest are punctual.
 *
 * <p>A small city fills no region beyond the holdback, so some phones are drawn together into two
 * crowds: at the station, and in a district to the west. Half of each marches. The western district
 * has a feed of its own, so that a dead feed costs each area another share.
 *
 * <p>The load follows from the seed alone. It is worked out in the scenario's own time, in which
 * the run's first tick is always the same one, and then moved to the run's.
 */
public final class Population implements CountedCheck.DuePhones {
  private static final int PHONES_PER_FEED = 1_000_000;

  /** In the scenario's time. Any would do. */
  private static final long FIRST_TICK = 1_000_000;

  /** Of the first so many phones, one in three is in each crowd. */
  private static final int CROWDED_PHONES = 90_000;

  private static final long LARGE_PRIME = 2_654_435_761L;
  private static final double CROWDING = 16;
  private static final double WEST_DEGREES = 0.33;

  /** These phones go by the other feed, for some ticks in turn. */
  private static final int ROAMING_ONE_IN = 17;

  private static final int ROAMING_TICKS = 4;

  /** The unruly feed carries this share of the others' phones again, and as many of its own. */
  private static final int UNRULY_ONE_IN = 100;

  /** Among a network's events, these phones give their own fixes, and the others their cells'. */
  private static final int OWN_FIX_ONE_IN = 11;

  /** In 1e-7 degree: no fix is spread further. */
  private static final int SPREAD_REACH = 150_000;

  private static final int SWITCHING_OFF_ONE_IN = 10;
  private static final int FIXLESS_ONE_IN = 5;

  /** All of these are in the station's crowd. */
  private static final int DOZING_ONE_IN = 21;

  private static final int MAX_JSON_PHONES = 1_000;

  /** The unruly feed's own phones report for so many ticks, and then outwait the carry. */
  private static final int BURST_TICKS = 3;

  private final Parameters parameters;
  private final Epochs epochs;
  private final Grid grid;
  private final int phones;
  private final int twice;
  private final int jsonPhones;
  private final RoughPhones city;
  private final RoughPhones elsewhere;
  private final int westernDistrict;
  private final int surgePhones;
  private volatile @Nullable EventTimes events;

  /** By how many ticks the run's time is ahead of the scenario's. */
  private volatile long shift;

  private volatile boolean takenOver;
  private volatile boolean surging;
  private volatile boolean fixless;
  private volatile boolean dozing;
  private volatile IntPredicate optedOut = phone -> false;
  private final AtomicLong switchedOffMillis = new AtomicLong(Long.MAX_VALUE);

  /** Phones in a scenario that opens now. The unruly feed has those of a surge. */
  public Population(
      Parameters parameters, Scenario scenario, long seed, int phones, int surgePhones, long now) {
    this.surgePhones = surgePhones;
    this.parameters = parameters;
    this.phones = phones;
    epochs = parameters.epochs();
    grid = parameters.grid(parameters.initialRules());
    twice = IntMath.divide(phones, UNRULY_ONE_IN, RoundingMode.UP);
    jsonPhones = Math.min(MAX_JSON_PHONES, phones / UNRULY_ONE_IN);
    shift = epochs.at(now) - FIRST_TICK;
    long opening = epochs.startMillis(FIRST_TICK);
    city = new RoughPhones(new Simulation(City.HALVERN, scenario, seed, phones, opening), epochs);
    elsewhere =
        new RoughPhones(
            new Simulation(City.HALVERN, scenario, ~seed, phones + twice, opening), epochs);
    Landmark station = City.HALVERN.station();
    westernDistrict = district(station.longitude() - WEST_DEGREES, station.latitude());
  }

  /** The parts, two or more, of the well-behaved source of all but the western district. */
  public Map<FeedSpec, Traffic> mainFeeds() {
    Map<FeedSpec, Traffic> feeds = new LinkedHashMap<>();
    int parts = Math.max(2, IntMath.divide(phones, PHONES_PER_FEED, RoundingMode.UP));
    int each = IntMath.divide(phones, parts, RoundingMode.UP);
    for (int part = 0; part < parts; part++) {
      int first = part * each;
      feeds.put(
          new FeedSpec(FeedSpec.MAIN, part, parts, first, Math.min(each, phones - first), false),
          new Shifted(new Regular(false)));
    }
    return feeds;
  }

  public Map.Entry<FeedSpec, Traffic> westernFeed() {
    return Map.entry(
        new FeedSpec("western-feed", 0, Math.min(PHONES_PER_FEED, phones), false),
        new Shifted(new Regular(true)));
  }

  public Map.Entry<FeedSpec, Traffic> unrulyFeed() {
    return Map.entry(
        new FeedSpec("unruly-feed", phones - twice, 2 * twice + surgePhones, true),
        new Shifted(new Unruly()));
  }

  /** It has no phones in a very small run. */
  public Map.Entry<FeedSpec, Traffic> jsonFeed() {
    return Map.entry(new FeedSpec(FeedSpec.JSON, 0, jsonPhones, true), new Shifted(new Unruly()));
  }

  /** Has the regular phones report as a mobile network does. */
  public void useNetworkEvents() {
    events = new EventTimes(parameters);
  }

  /**
   * Opens the scenario anew. In this tick all are punctual, so that the run has all its phones from
   * the start.
   */
  public void start(long firstTick) {
    shift = firstTick - FIRST_TICK;
  }

  private long shiftMillis() {
    return shift * epochs.lengthMillis();
  }

  /** Moves the western feed's phones to the main one, or back. */
  public void setTakenOver(boolean takenOver) {
    this.takenOver = takenOver;
  }

  /** They report as ever, but are not due to be counted. */
  public void setOptedOut(IntPredicate phones) {
    optedOut = phones;
  }

  public void setSurging(boolean surging) {
    this.surging = surging;
  }

  public void setFixless(boolean fixless) {
    this.fixless = fixless;
  }

  public void setDozing(boolean dozing) {
    this.dozing = dozing;
  }

  /** Switches a tenth of the regular phones off for good, unless they are off already. */
  public void switchOff(long now) {
    switchedOffMillis.accumulateAndGet(now - shiftMillis(), Math::min);
  }

  /** They go in pairs, so that the rough and the punctual lose the same share. */
  private boolean isSwitchedOff(int phone, long millis) {
    return phone / 2 % SWITCHING_OFF_ONE_IN == 0 && millis >= switchedOffMillis.get();
  }

  /** Whether a well-behaved feed carries a phone, and it is switched on. */
  @Override
  public boolean isDue(int phone, long runMillis) {
    long millis = runMillis - shiftMillis();
    return isRegular(phone)
        && !optedOut.test(phone)
        && !isSwitchedOff(phone, millis)
        && (!isRough(phone, epochs.at(millis)) || city.isOn(simulated(phone), millis));
  }

  List<Integer> crowdedDistricts() {
    Landmark station = City.HALVERN.station();
    return List.of(district(station.longitude(), station.latitude()), westernDistrict);
  }

  @Override
  public int phones() {
    return phones;
  }

  /** What a phone would report in a tick of the run. */
  Reading reading(int phone, long runTick) {
    return report(phone, runTick - shift).later(shiftMillis());
  }

  private Reading report(int phone, long tick) {
    return asSent(phone, ownFix(phone, tick));
  }

  /**
   * A phone's fixes are all of one kind, so each replaces the last. A coarse one by the service
   * area's edge is sent as poor, so that none is spread twice.
   */
  private Reading asSent(int phone, Reading own) {
    if (events == null || phone % OWN_FIX_ONE_IN == 0) {
      return own;
    }
    Reading cell = own.atCell();
    int x = ReportSheet.units(cell.longitude());
    int y = ReportSheet.units(cell.latitude());
    return grid.holds(x - SPREAD_REACH, y - SPREAD_REACH)
            && grid.holds(x + SPREAD_REACH, y + SPREAD_REACH)
        ? cell
        : new Reading(own.timeMillis(), own.longitude(), own.latitude(), 0, 0, true);
  }

  private Reading ownFix(int phone, long tick) {
    Fix fix = new Fix();
    if (isRough(phone, tick)) {
      city.report(simulated(phone), tick, fix);
    } else {
      city.simulation().report(simulated(phone), epochs, tick, fix);
    }
    Reading read = read(fix);
    if (phone >= CROWDED_PHONES || phone % 3 == 0) {
      return read;
    }
    Landmark station = City.HALVERN.station();
    double middle = station.longitude() - (phone % 3 == 1 ? 0 : WEST_DEGREES);
    boolean marches = phone % 4 < 2;
    return new Reading(
        read.timeMillis(),
        middle + (read.longitude() - station.longitude()) / CROWDING,
        station.latitude() + (read.latitude() - station.latitude()) / CROWDING,
        marches ? parameters.speeds().get(phone % 5 % parameters.speeds().size()) : read.speed(),
        marches ? 360.0 * (phone % 7 % 2) / Motions.HEADINGS : read.heading(),
        read.poor());
  }

  private static Reading read(Fix fix) {
    return new Reading(
        fix.timeMillis(),
        fix.longitude(),
        fix.latitude(),
        fix.speed(),
        fix.heading(),
        fix.accuracy() > RoughPhones.POOR_ACCURACY);
  }

  private long arrivalMillis(int phone, long tick) {
    EventTimes network = events;
    if (network != null) {
      return network.arrivalMillis(
          phone, tick - FIRST_TICK, city.simulation().dueMillis(simulated(phone), epochs, tick));
    }
    return isRough(phone, tick)
        ? city.arrivalMillis(simulated(phone), tick)
        : city.simulation().dueMillis(simulated(phone), epochs, tick);
  }

  /**
   * The simulation's timers fire in the order of its phones. Shuffling them makes each part send
   * all through an epoch, so that any pause is an unusual one.
   */
  private int simulated(int phone) {
    return (int) (phone * LARGE_PRIME % phones);
  }

  private boolean isRough(int phone, long tick) {
    return events == null && phone % 2 == 1 && tick > FIRST_TICK;
  }

  /** The others report only by the unruly feed, or only as JSON. */
  private boolean isRegular(int phone) {
    return phone < phones && (phone >= jsonPhones || phone % 5 > 0);
  }

  private int district(double longitude, double latitude) {
    long cell = grid.cellAt(ReportSheet.units(longitude), ReportSheet.units(latitude));
    return cell < 0 ? -1 : grid.district(grid.tileOfCell(cell));
  }

  /** Moves some traffic from the scenario's time to the run's. */
  private final class Shifted implements Traffic {
    private final Traffic traffic;

    Shifted(Traffic traffic) {
      this.traffic = traffic;
    }

    @Override
    public long arrivalMillis(int phone, long tick) {
      long arrival = traffic.arrivalMillis(phone, tick - shift);
      return arrival == RoughPhones.NEVER ? arrival : arrival + shiftMillis();
    }

    @Override
    public @Nullable Reading reading(int phone, long tick) {
      Reading read = traffic.reading(phone, tick - shift);
      return read == null ? null : read.later(shiftMillis());
    }
  }

  /** Each report once, by the feed of the district that it is from. */
  private final class Regular implements Traffic {
    private final boolean western;

    Regular(boolean western) {
      this.western = western;
    }

    @Override
    public long arrivalMillis(int phone, long tick) {
      return isRegular(phone) ? Population.this.arrivalMillis(phone, tick) : RoughPhones.NEVER;
    }

    @Override
    public @Nullable Reading reading(int phone, long tick) {
      Reading read = report(phone, tick);
      if (isSwitchedOff(phone, read.timeMillis()) || (dozing && phone % DOZING_ONE_IN == 1)) {
        return null;
      }
      boolean roams = phone % ROAMING_ONE_IN == 0 && (tick + phone) / ROAMING_TICKS % 2 == 0;
      boolean west = district(read.longitude(), read.latitude()) == westernDistrict;
      if (western != (west != roams && phone < PHONES_PER_FEED && !takenOver)) {
        return null;
      }
      return western && fixless && phone % FIXLESS_ONE_IN == 0 ? read.withNoFix() : read;
    }
  }

  /**
   * For half of the regular phones, their reports again, some too late; for the other half, other
   * reports from elsewhere. Its own phones fall silent after a good, a poor or an outside fix.
   */
  private final class Unruly implements Traffic {
    private boolean repeats(int phone) {
      return isRegular(phone) && phone % 4 < 2;
    }

    private int tickOfCycle(int phone, long tick) {
      return Math.floorMod(
          tick + phone, 3 * BURST_TICKS + (int) (parameters.carryMillis() / epochs.lengthMillis()));
    }

    @Override
    public long arrivalMillis(int phone, long tick) {
      if (phone >= phones + twice) {
        return surging
            ? epochs.startMillis(tick) + phone % epochs.lengthMillis()
            : RoughPhones.NEVER;
      }
      if (repeats(phone)) {
        long first = Population.this.arrivalMillis(phone, tick);
        long longest = parameters.carryMillis() + 2 * epochs.lengthMillis();
        return first == RoughPhones.NEVER
            ? first
            : first + new SplittableRandom(tick * phones + phone).nextLong(longest);
      }
      return tick > FIRST_TICK && (isRegular(phone) || tickOfCycle(phone, tick) < BURST_TICKS)
          ? elsewhere.arrivalMillis(phone, tick)
          : RoughPhones.NEVER;
    }

    @Override
    public Reading reading(int phone, long tick) {
      if (repeats(phone)) {
        return report(phone, tick);
      }
      if (phone >= phones + twice) {
        // A surge is as large in every area. Its phones are beside regular ones, and punctual.
        Reading beside = ownFix(phone % phones, tick);
        return new Reading(
            epochs.startMillis(tick),
            beside.longitude(),
            beside.latitude(),
            beside.speed(),
            beside.heading(),
            false);
      }
      Fix fix = new Fix();
      elsewhere.report(phone, tick, fix);
      Reading read = read(fix);
      boolean last = !isRegular(phone) && tickOfCycle(phone, tick) == BURST_TICKS - 1;
      return asSent(
          phone,
          new Reading(
              read.timeMillis(),
              last && phone % 7 == 0 ? parameters.bounds().east() + 1 : read.longitude(),
              read.latitude(),
              read.speed(),
              read.heading(),
              read.poor() || (last && phone % 7 == 1) || phone % 7 == 2));
    }
  }
}
