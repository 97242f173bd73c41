package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.cloak.Holdback;
import throng.index.counts.Approximation;
import throng.index.geometry.Figure;
import throng.index.places.PlaceAnswer;
import throng.index.places.PlaceAnswers;
import throng.index.places.PlaceErrors;
import throng.index.places.PlaceHistory;
import throng.index.places.PlaceSample;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.proxy.places.PlaceCloak;
import throng.proxy.places.PlaceIndex;
import throng.proxy.places.PlaceTally;
import throng.rivals.tables.SortedVisits;

/** Random visitors go through the proxies' classes, and answers are checked against their stays. */
class PlaceAnswersTest {
  private static final Epochs EPOCHS = new Epochs(60_000);
  private static final int DAY = 1440;
  private static final int LENGTH = 2 * DAY + 500;
  private static final long FIRST = 30_000_007;
  private static final int K = 20;
  private static final String SHAPE = "POLYGON ((0 0, 0.01 0, 0.01 0.01, 0 0.01, 0 0))";
  private static final PlaceIndex INDEX =
      new PlaceIndex(EPOCHS, List.of(new Place(1, "Hall", SHAPE, Place.ALWAYS, Place.FOREVER)));

  private final NavigableMap<Long, PlaceSample> stored = new TreeMap<>();

  /** The phones present in each epoch, in rising order; none in a gap. */
  private final List<List<Integer>> present = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "1, 8000, 1, false",
    "2, 8000, 1, true",
    "3, 300, 1, true",
    "4, 300, 0, true",
    "5, 300, 0, false"
  })
  void boundsHoldAndAnAnswerIsFinalAsItsWindowEnds(
      long seed, int phones, double holdback, boolean faults) {
    SplittableRandom random = new SplittableRandom(seed);
    live(random, phones, new Holdback(Longs.toByteArray(seed), holdback), faults);
    int estimates = 0;
    int held = 0;
    for (int i = 0; i < 500; i++) {
      int length = (int) Math.pow(LENGTH, random.nextDouble());
      int start = random.nextInt(LENGTH - length);
      long from = FIRST + start;
      long to = from + length;
      long truth =
          present.subList(start, start + length).stream().flatMap(List::stream).distinct().count();
      PlaceAnswer answer = ask(stored, from, to);

      assertThat((double) truth).as("%d to %d", from, to).isBetween(answer.min(), answer.max());
      assertThat(answer.count()).isBetween(answer.min(), answer.max());
      assertThat(ask(stored.subMap(from - 60, true, to, false), from, to)).isEqualTo(answer);
      if (!faults) {
        assertThat(answer.parts()).isBetween(1, length <= DAY ? 1 : 1 + length / DAY);
      }
      Approximation estimate = answer.estimate();
      assertThat(answer.blank() && answer.min() >= K).isFalse();
      if (!answer.blank() && answer.parts() == 1) {
        estimates++;
        held += Math.round(estimate.low()) <= truth && truth <= Math.round(estimate.high()) ? 1 : 0;
      }
    }
    assertThat(estimates).isGreaterThan(20);
    assertThat(held).isGreaterThan(estimates * 85 / 100);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void aCountNeverFallsAsItsWindowGrows(long seed, boolean faults) {
    live(new SplittableRandom(seed), 8000, new Holdback(Longs.toByteArray(seed), 1), faults);

    for (long from : List.of(FIRST + 203, FIRST + 1000)) {
      assertThat(
              LongStream.range(1, 800).mapToObj(length -> ask(stored, from, from + length).count()))
          .isSorted();
    }
  }

  /** Each phone comes at most once in eight hours, so none runs out of its ration. */
  private void live(SplittableRandom random, int phones, Holdback holdback, boolean faults) {
    for (int i = 0; i < LENGTH; i++) {
      present.add(new ArrayList<>());
    }
    for (int phone = 0; phone < phones; phone++) {
      for (int spell = 0; spell < LENGTH; spell += 480) {
        int first = spell + (int) (400 * Math.sqrt(random.nextDouble()));
        int end = Math.min(LENGTH, first + random.nextInt(-10, 40));
        for (int epoch = first; epoch < end; epoch++) {
          present.get(epoch).add(phone);
        }
      }
    }
    SortedVisits[] shards = {SortedVisits.NONE, SortedVisits.NONE};
    for (int i = 0; i < LENGTH; i++) {
      if (faults && (random.nextInt(8) == 0 || i % 1000 > 930)) {
        present.get(i).clear();
        continue;
      }
      if (faults && i % 1111 == 0) {
        shards[0] = SortedVisits.NONE;
      }
      for (int shard = 0; shard < shards.length; shard++) {
        SortedVisits.Step step = shards[shard].step(FIRST + i, INDEX, 0);
        for (int phone : present.get(i)) {
          if (phone % shards.length == shard) {
            step.see(phone, 500, 500, false, true);
          }
        }
        shards[shard] = step.finish();
      }
      List<PlaceTally> tallies = Arrays.stream(shards).map(SortedVisits::tally).toList();
      PlaceBlock block =
          PlaceCloak.apply(K, holdback, FIRST + i, PlaceBlock.FIRST_PARTITION, INDEX, tallies);
      stored.put(
          block.epoch(),
          new PlaceSample(
              block.epoch(), block.since(), block.entries().get(0), K, holdback.scale(), 1));
    }
  }

  private static PlaceAnswer ask(NavigableMap<Long, PlaceSample> samples, long from, long to) {
    return new PlaceAnswers(
            EPOCHS, PlaceHistory.of(samples), new PlaceErrors(new Figure(4400, 1_210_000), 1))
        .visitors(from, to);
  }
}
