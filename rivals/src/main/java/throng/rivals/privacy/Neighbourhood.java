package throng.rivals.privacy;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import throng.city.Fix;

/**
 * The people who spend the night in one tile. Ten minutes of their reports are played over and
 * over: the observer knows them all, so only their numbers matter.
 */
final class Neighbourhood {
  private static final int RECORDED_STEPS = 61;
  private static final int STEPS_A_PROBE = 30;

  private final Phones phones;
  private final int[] residents;
  private final List<Crowd> recording;

  /**
   * The tile of a random phone.
   *
   * @param homes every phone's key at the start
   */
  Neighbourhood(Phones phones, long[] homes, RandomGenerator random) {
    this.phones = phones;
    long tile =
        tile(
            random
                .ints(0, homes.length)
                .mapToLong(i -> homes[i])
                .filter(key -> key >= 0)
                .findFirst()
                .orElseThrow());
    residents =
        IntStream.range(0, homes.length)
            .filter(i -> homes[i] >= 0 && tile(homes[i]) == tile)
            .toArray();
    recording =
        IntStream.range(0, RECORDED_STEPS)
            .mapToObj(
                step ->
                    Arrays.stream(phones.keys(residents, step))
                        .filter(key -> key >= 0 && tile(key) == tile)
                        .toArray())
            .map(keys -> Crowd.of(phones.grid, keys))
            .toList();
  }

  Crowd crowd(int step) {
    return recording.get(step % RECORDED_STEPS);
  }

  /** A random resident who is on at first, and does not go out for so many steps. */
  int sleeper(int steps, RandomGenerator random) {
    Fix fix = new Fix();
    return random
        .ints(0, residents.length)
        .map(i -> residents[i])
        .filter(phone -> phones.key(phone, 0, fix) >= 0)
        .filter(
            phone ->
                IntStream.rangeClosed(0, steps / STEPS_A_PROBE)
                        .mapToLong(i -> phones.epochs.startMillis(phones.epoch(i * STEPS_A_PROBE)))
                        .map(time -> phones.realKey(phone, time, fix))
                        .distinct()
                        .count()
                    == 1)
        .findFirst()
        .orElseThrow();
  }

  private long tile(long key) {
    return phones.grid.tileOfCell(Phones.cell(key));
  }
}
