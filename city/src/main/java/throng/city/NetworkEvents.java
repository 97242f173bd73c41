package throng.city;

import java.util.ArrayList;
import java.util.List;
import throng.model.Epochs;

/**
 * A simulation's phones as a mobile network's own events show them: in bursts that are minutes
 * apart, late, with no velocity, and mostly at a cell's one point. Every phone is on. A phone that
 * moves has no more events than one at rest, which is harder than on a real network.
 */
public final class NetworkEvents implements Reports {
  private static final int TICK_MILLIS = 10_000;
  private static final Epochs TICKS = new Epochs(TICK_MILLIS);

  public static final int ATTACH_MILLIS = 120_000;

  /** A burst is an event in each of the first one, two or three ticks of a half minute. */
  private static final int BURST_TICKS = 3;

  /** In half minutes: even an idle phone tells the network where it is every 54 minutes. */
  private static final int PERIOD = 108;

  /** In half minutes: for so long a phone stays idle, in light use, or busy. */
  private static final int SPELL = 40;

  private static final double IDLE_CHANCE = 0.005;
  private static final int MIN_DELAY_MILLIS = 5000;
  private static final int MAX_DELAY_MILLIS = 20_000;

  /** The deviation of a fix that is the phone's own, in metres. */
  private static final double FINE_ERROR = 30;

  private final Simulation simulation;
  private final NetworkPlan plan;
  private final NetworkCells cells;
  private final long firstTick;

  /**
   * Lays out the cells, which takes a second or so for the country. Each phone has one more event
   * in the {@link #ATTACH_MILLIS} from {@code startMillis}, so that a short run hears of them all.
   */
  public NetworkEvents(Simulation simulation, NetworkPlan plan, long startMillis) {
    firstTick = TICKS.at(startMillis);
    this.simulation = simulation;
    this.plan = plan;
    cells = new NetworkCells(simulation, plan);
  }

  @Override
  public Simulation simulation() {
    return simulation;
  }

  @Override
  public Epochs epochs() {
    return TICKS;
  }

  @Override
  public int maxTransitMillis() {
    return MAX_DELAY_MILLIS;
  }

  @Override
  public long arrivalMillis(int phone, long tick) {
    long own = own(phone);
    boolean attaches = tick == firstTick + phone % (ATTACH_MILLIS / TICK_MILLIS);
    if (!attaches
        && !happens(own, tick + StatelessRandom.below(own, -1, PERIOD * SPELL * BURST_TICKS))) {
      return NEVER;
    }
    return simulation.dueMillis(phone, TICKS, tick)
        + MIN_DELAY_MILLIS
        + StatelessRandom.below(
            StatelessRandom.roll(own, tick), 2, MAX_DELAY_MILLIS - MIN_DELAY_MILLIS + 1);
  }

  @Override
  public void report(int phone, long tick, Fix fix) {
    long luck = StatelessRandom.roll(own(phone), tick);
    long time = simulation.dueMillis(phone, TICKS, tick);
    if (StatelessRandom.unit(luck, 3) < plan.fineShare) {
      simulation.measure(phone, tick, time, FINE_ERROR, fix);
    } else {
      simulation.locate(phone, time, fix);
      cells.serve(fix, luck);
    }
    fix.speed = Double.NaN;
    fix.heading = Double.NaN;
  }

  /** The id of the cell that serves an event. It fills in the event's time, and the true place. */
  public String cell(int phone, long tick, Fix fix) {
    simulation.locate(phone, simulation.dueMillis(phone, TICKS, tick), fix);
    return Antenna.id(cells.antennaAt(fix, StatelessRandom.roll(own(phone), tick)));
  }

  /** The lines of a CSV that has each {@link #cell}. */
  public List<String> cellPlan() {
    List<String> lines = new ArrayList<>(List.of(Antenna.HEADER));
    cells.forEachAntenna(antenna -> lines.add(antenna.row()));
    return lines;
  }

  private boolean happens(long own, long ownTick) {
    long half = Math.floorDiv(ownTick, BURST_TICKS);
    long burst = StatelessRandom.roll(~own, half);
    double use = StatelessRandom.unit(Long.reverse(own), Math.floorDiv(half, SPELL));
    double chance =
        use < plan.idleShare
            ? IDLE_CHANCE
            : 2 * use < 1 + plan.idleShare ? plan.lightChance : plan.busyChance;
    return (half % PERIOD == 0 || StatelessRandom.unit(burst, 0) < chance)
        && ownTick - half * BURST_TICKS <= StatelessRandom.below(burst, 1, BURST_TICKS);
  }

  private long own(int phone) {
    return StatelessRandom.roll(simulation.person(phone), -8);
  }
}
