package throng.city;

import throng.model.Epochs;

/**
 * A simulation's phones as a mobile network delivers them: late, unevenly, with losses and poor
 * fixes, and not at all while they are switched off.
 *
 * <p>A phone's timer is due once an epoch. A report is named by its phone and that epoch, its
 * <em>tick</em>, though it may be taken or arrive in another. Like the simulation, this has no
 * state and may be shared by threads. {@link Simulation#locate} says where a phone really is.
 */
public record RoughPhones(Simulation simulation, Epochs epochs) implements Reports {
  /** A timer fires up to this long before or after it is due. */
  public static final int MAX_JITTER_MILLIS = 1000;

  public static final int MIN_DELAY_MILLIS = 1000;
  public static final int MAX_DELAY_MILLIS = 7000;

  /** Poor fixes claim a worse accuracy than this, in metres, and all others a better one. */
  public static final double POOR_ACCURACY = 200;

  /** In metres a second. A slower report is still, and is carried where it is. */
  private static final double MIN_MOVING_SPEED = 0.5;

  private static final int LOST_ONE_IN = 8;
  private static final int POOR_ONE_IN = 40;

  /** Time is cut into spells, and in some a phone is off for a while. */
  private static final long SPELL_MILLIS = 2 * 3_600_000;

  private static final double OFF_CHANCE = 0.08;
  private static final int MIN_OFF_MILLIS = 2 * 60_000;
  private static final int MAX_OFF_MILLIS = 60 * 60_000;

  /** What a phone counts by in an epoch. */
  public enum Standing {
    /** No report that is new enough has arrived. */
    SILENT,
    /** Only poor fixes have. */
    NOWHERE,
    /** A good fix of an earlier epoch's time. */
    CARRIED,
    /** A good fix of the epoch's own time. */
    FRESH;

    public boolean positioned() {
      return this == CARRIED || this == FRESH;
    }
  }

  public boolean isOn(int phone, long timeMillis) {
    long own = own(phone);
    long time = timeMillis + StatelessRandom.below(own, 0, (int) SPELL_MILLIS);
    long spell = StatelessRandom.roll(~own, Math.floorDiv(time, SPELL_MILLIS));
    if (StatelessRandom.unit(spell, 0) >= OFF_CHANCE) {
      return true;
    }
    int length = MIN_OFF_MILLIS + StatelessRandom.below(spell, 1, MAX_OFF_MILLIS - MIN_OFF_MILLIS);
    return Math.floorMod(time, SPELL_MILLIS) >= length;
  }

  /** When a report is taken, if the phone is on. */
  public long takenMillis(int phone, long tick) {
    return taken(phone, tick, luck(phone, tick));
  }

  @Override
  public int maxTransitMillis() {
    return Arrivals.MAX_TRANSIT_MILLIS;
  }

  @Override
  public long arrivalMillis(int phone, long tick) {
    long luck = luck(phone, tick);
    long taken = taken(phone, tick, luck);
    if (StatelessRandom.below(luck, 1, LOST_ONE_IN) == 0 || !isOn(phone, taken)) {
      return NEVER;
    }
    return taken
        + MIN_DELAY_MILLIS
        + StatelessRandom.below(luck, 2, MAX_DELAY_MILLIS - MIN_DELAY_MILLIS + 1);
  }

  /** Whether a report's fix is from a mast, and hundreds of metres out. */
  public boolean isPoor(int phone, long tick) {
    return StatelessRandom.below(luck(phone, tick), 3, POOR_ONE_IN) == 0;
  }

  @Override
  public void report(int phone, long tick, Fix fix) {
    long luck = luck(phone, tick);
    double poorError =
        isPoor(phone, tick) ? StatelessRandom.between(luck, 4, POOR_ACCURACY, 1000) : 0;
    simulation.measure(phone, tick, taken(phone, tick, luck), poorError, fix);
  }

  /**
   * What a cluster that loses nothing should count a phone by in an epoch: its newest good fix that
   * has arrived when the epoch closes, and is of the epoch's time or at most the carry before its
   * middle. If there is one it is filled in, moved to the middle if it is carried and moving.
   */
  public Standing standing(int phone, long epoch, long graceMillis, long carryMillis, Fix fix) {
    long start = epochs.startMillis(epoch);
    long end = epochs.endMillis(epoch);
    long middle = epochs.referenceMillis(epoch);
    long oldest = Math.min(start, middle - carryMillis);
    boolean heard = false;
    long bestTick = Epochs.NONE;
    long bestTime = oldest - 1;
    for (long tick = epochs.at(end + MAX_JITTER_MILLIS);
        simulation.dueMillis(phone, epochs, tick) + MAX_JITTER_MILLIS > bestTime;
        tick--) {
      long taken = takenMillis(phone, tick);
      if (taken > bestTime && taken < end && arrivalMillis(phone, tick) < end + graceMillis) {
        heard = true;
        if (!isPoor(phone, tick)) {
          bestTick = tick;
          bestTime = taken;
        }
      }
    }
    if (bestTick == Epochs.NONE) {
      return heard ? Standing.NOWHERE : Standing.SILENT;
    }
    report(phone, bestTick, fix);
    if (bestTime >= start) {
      return Standing.FRESH;
    }
    if (fix.speed() >= MIN_MOVING_SPEED) {
      fix.moveTo(middle);
    }
    return Standing.CARRIED;
  }

  private long taken(int phone, long tick, long luck) {
    int jitter = StatelessRandom.below(luck, 0, 2 * MAX_JITTER_MILLIS + 1) - MAX_JITTER_MILLIS;
    return simulation.dueMillis(phone, epochs, tick) + jitter;
  }

  private long own(int phone) {
    return StatelessRandom.roll(simulation.person(phone), -7);
  }

  private long luck(int phone, long tick) {
    return StatelessRandom.roll(own(phone), tick);
  }
}
