package throng.gateway;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import throng.model.Epochs;
import throng.model.PlaceBlock;
import throng.model.PlaceHoldback;
import throng.model.PlaceNotes;
import throng.model.VisitorLadder;

/**
 * One place's entries, for epochs that are asked for in order: busy days, quiet nights, crowds that
 * come and go at once, and spells with no visits released.
 */
final class RandomPlace {
  private static final int K = 20;

  private final int id;
  private final Epochs epochs;
  private final SplittableRandom random;
  private final int depth;
  private final double usual;
  private final double turnover;

  /** By epoch, the different phones that had come before it. */
  private final NavigableMap<Long, Double> cameBefore = new TreeMap<>();

  private final double[] returns = new double[PlaceNotes.RETURN_AGES.length()];
  private long last;
  private double came;
  private double crowd;
  private double visits;
  private boolean gateOpen = true;
  private boolean settled = true;

  RandomPlace(int id, Epochs epochs, long seed) {
    this.id = id;
    this.epochs = epochs;
    random = new SplittableRandom(seed);
    depth = 1 + random.nextInt(3);
    usual = StrictMath.pow(10, random.nextDouble(1.5, 4));
    turnover = StrictMath.pow(10, random.nextDouble(-2, 0)) / epochs.perSlot();
  }

  PlaceBlock.Entry at(long epoch, boolean noted) {
    int day = Epochs.SLOTS_PER_DAY * epochs.perSlot();
    crowd = onceInHours(3) ? usual * random.nextInt(3) * random.nextDouble() : crowd;
    gateOpen ^= onceInHours(gateOpen ? 20 : 1);
    settled ^= onceInHours(settled ? 20 : 1);
    double present =
        crowd + usual * Math.max(0, StrictMath.sin(2 * Math.PI * (epoch % day) / day - 1));
    double coming = present * turnover * random.nextDouble(2);
    visits = epoch / day == last / day ? visits + coming : present;
    boolean sameSlot = epochs.slot(epoch) == epochs.slot(last);
    Arrays.setAll(
        returns, band -> (sameSlot ? returns[band] : 0) + coming * random.nextDouble(0.1));
    cameBefore.put(epoch, came);
    came += 0.7 * coming;
    last = epoch;

    long[] starts =
        (epoch + 1) % epochs.perSlot() == 0
            ? VisitorLadder.starts(epochs.slot(epoch + 1))
            : new long[0];
    ImmutableIntArray ladder =
        ImmutableIntArray.copyOf(
            Arrays.stream(starts)
                .mapToDouble(
                    slot -> came - cameBefore.ceilingEntry(slot * epochs.perSlot()).getValue())
                .mapToInt(since -> less(present + since, PlaceHoldback.VISITORS)));
    int there = less(present, PlaceHoldback.PRESENT);
    int made = gateOpen ? less(visits, PlaceHoldback.VISITS) : 0;
    PlaceNotes notes =
        new PlaceNotes(
            settled,
            less(Math.max(there, made) + (settled ? 0 : present / 3), PlaceHoldback.NOTES),
            less(visits / 200, PlaceHoldback.NOTES),
            ImmutableIntArray.copyOf(
                Arrays.stream(returns).mapToInt(back -> less(back, PlaceHoldback.NOTES))),
            less(present / 8, PlaceHoldback.NOTES),
            less(made + visits / 5, PlaceHoldback.VISITS));
    return new PlaceBlock.Entry(id, depth, there, made, ladder, noted ? notes : null);
  }

  private boolean onceInHours(int hours) {
    return random.nextInt(hours * VisitorLadder.HOUR * epochs.perSlot()) == 0;
  }

  private int less(double phones, PlaceHoldback kind) {
    int left = (int) phones - kind.spec(depth).at(random.nextDouble(-2, 2));
    return left < K ? 0 : left;
  }
}
