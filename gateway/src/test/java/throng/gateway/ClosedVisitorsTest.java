package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.index.geometry.Figure;
import throng.index.history.PlaceColumns;
import throng.index.history.PlaceRows;
import throng.index.places.PlaceAnswer;
import throng.index.places.PlaceAnswers;
import throng.index.places.PlaceErrors;
import throng.index.places.PlaceHistory;
import throng.index.places.PlaceSample;
import throng.index.places.Stretch;
import throng.model.Epochs;
import throng.model.PlaceBlock;

/**
 * A place's closed numbers keep every bit. The digests were made by code that worked out each epoch
 * in full.
 */
class ClosedVisitorsTest {
  private static final Epochs EPOCHS = new Epochs(30_000);
  private static final int DAY = 2880;
  private static final long FIRST = 20_000L * DAY;
  private static final long END = FIRST + 3 * DAY;

  /** Takes how many of the three days have no notes, as up to release 0.4.0. */
  @ParameterizedTest
  @CsvSource({"3, ce6130be9262c4a5", "1, 545bb2c1cac79968", "0, 781b172f14026a7a"})
  void randomWindowsOfRandomPlaces(int oldDays, String digest) {
    Hasher all = Hashing.farmHashFingerprint64().newHasher();
    for (int seed = 0; seed < Integer.getInteger("seeds", 20); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      NavigableMap<Long, PlaceSample> samples = samples(random, FIRST + (long) oldDays * DAY);
      PlaceErrors errors = new PlaceErrors(new Figure(800, 30_000), seed % 2 * 60_000L);
      PlaceAnswers place = new PlaceAnswers(EPOCHS, inStretches(samples), errors);
      for (int window = 0; window < 40; window++) {
        long step = random.nextBoolean() ? 1 : DAY / 24;
        long from = random.nextLong(FIRST, END) / step * step;
        long length = 1 + random.nextInt(window % 2 == 0 ? DAY / 10 : 2 * DAY) / step;
        put(place.visitors(from, from + length * step), all);
      }
      samples.values().forEach(sample -> put(place.present(sample), all));
    }

    assertThat(all.hash()).hasToString(digest);
  }

  /** With gaps, overloads and losses of memory. */
  private static NavigableMap<Long, PlaceSample> samples(SplittableRandom random, long firstNoted) {
    RandomPlace place = new RandomPlace(1, EPOCHS, random.nextLong());
    NavigableMap<Long, PlaceSample> samples = new TreeMap<>();
    long since = FIRST - DAY;
    double admitted = 1;
    for (long epoch = FIRST;
        epoch < END;
        epoch += random.nextInt(900) == 0 ? random.nextInt(2, 60) : 1) {
      since = random.nextInt(2 * DAY) == 0 ? epoch : since;
      if (random.nextInt(admitted == 1 ? DAY : 50) == 0) {
        admitted = Math.min(1, random.nextDouble(0.5, 1.5));
      }
      samples.put(
          epoch,
          new PlaceSample(epoch, since, place.at(epoch, epoch >= firstNoted), 20, 1, admitted));
    }
    return samples;
  }

  private static PlaceHistory inStretches(NavigableMap<Long, PlaceSample> samples) {
    PlaceRows rows = new PlaceRows(1, FIRST, 3 * DAY);
    BitSet all = new BitSet();
    all.set(0, 3 * DAY);
    for (List<PlaceSample> some : Iterables.partition(samples.values(), DAY)) {
      PlaceColumns columns = new PlaceColumns(PlaceBlock.FIRST_PARTITION);
      some.forEach(
          sample ->
              columns.add(
                  new PlaceBlock(
                      sample.epoch(),
                      PlaceBlock.FIRST_PARTITION,
                      sample.since(),
                      List.of(sample.entry()))));
      rows.add(columns.column(1), all);
    }
    PlaceHistory plain = PlaceHistory.of(samples);
    return new PlaceHistory() {
      @Override
      public PlaceSample first(long from, long to) {
        return plain.first(from, to);
      }

      @Override
      public PlaceSample last(long from, long to) {
        return plain.last(from, to);
      }

      @Override
      public int[] presentFrom(PlaceSample first, long before) {
        return rows.present(first.epoch(), before);
      }

      @Override
      public Stretch between(PlaceSample after, PlaceSample before) {
        boolean alike =
            rows.has(after.epoch() + 1)
                && samples.subMap(after.epoch(), before.epoch()).values().stream()
                    .allMatch(after::hasConditionsOf);
        return alike ? rows.between(after.epoch() + 1, before.epoch(), samples::get) : null;
      }
    };
  }

  private static void put(PlaceAnswer answer, Hasher all) {
    all.putDouble(answer.count()).putDouble(answer.min()).putDouble(answer.max());
    all.putDouble(answer.estimate().value()).putDouble(answer.estimate().below());
    all.putDouble(answer.estimate().above()).putBoolean(answer.blank()).putInt(answer.parts());
  }
}
