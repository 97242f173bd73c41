package throng.index.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.index.IndexSamples.HALVERN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import throng.index.IndexSamples;
import throng.index.area.Area;
import throng.index.area.PlainScan;
import throng.index.counts.Counts;
import throng.index.counts.OutlineSum;
import throng.index.counts.Total;
import throng.index.counts.Visits;
import throng.index.counts.WideInteger;
import throng.index.geometry.BoundaryFlux;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.model.Partitions;

class HistoryTest {
  private static final Segment.Origin ORIGIN = new Segment.Origin(Digest.NONE, 1);
  private static final long SPAN = 499_000;

  @Test
  void liveAndCompactedHistoriesEqualAPlainScan() {
    IndexSamples.forSeeds(
        40,
        samples -> {
          List<Block> blocks = hour(samples);
          List<LiveHistory> live =
              Partitions.cells(samples.grid).stream()
                  .map(partition -> live(samples, partition, blocks))
                  .toList();
          Segment.Cache cache = new Segment.Cache(samples.random.nextInt(100_000));
          List<Segment> segments =
              live.stream().map(each -> open(samples.frame, each.compact(ORIGIN), cache)).toList();
          for (int i = 0; i < 6; i++) {
            Area area = samples.area();
            int epochs = samples.frame.epochsPerSpan();
            Counts scanned = new Counts((SPAN - 1) * epochs, 3 * epochs);
            blocks.forEach(block -> PlainScan.stored(area, block, scanned));
            assertEqualsScan(samples, area, live, scanned);
            assertEqualsScan(samples, area, segments, scanned);
          }
        });
  }

  private static void assertEqualsScan(
      IndexSamples samples, Area area, List<? extends History> histories, Counts scanned) {
    int epochs = samples.frame.epochsPerSpan();
    int skip = epochs + samples.random.nextInt(-5, epochs);
    Counts counts = new Counts(scanned.first() + skip, samples.random.nextInt(1, epochs));
    for (int partition : area.partitions()) {
      Counts part = new Counts(counts.first(), counts.length());
      histories.get(Partitions.cells(samples.grid).indexOf(partition)).count(area, part);
      Output out = new Output();
      part.write(out, OutlineSum.ALL);
      Input in = new Input(out.toByteArray());
      counts.add(Counts.read(in, OutlineSum.ALL));
    }
    assertThat(IndexSamples.rows(counts))
        .isEqualTo(IndexSamples.rows(scanned).subList(skip, skip + counts.length()));
  }

  @Test
  void aSampleOfTilesWeightsCountsAsItsHistoriesDo() {
    IndexSamples.forSeeds(
        12,
        samples -> {
          List<Block> blocks = hour(samples);
          Map<Integer, History> histories = new HashMap<>();
          for (int partition : Partitions.cells(samples.grid)) {
            LiveHistory live = live(samples, partition, blocks);
            histories.put(
                partition,
                partition % 2 == 0 ? live : Segment.of(samples.frame, live.compact(ORIGIN)));
          }
          int length = samples.frame.epochsPerSpan();
          long[] epochs =
              samples
                  .random
                  .ints(12, 0, blocks.size())
                  .mapToLong(at -> blocks.get(at).epoch())
                  .distinct()
                  .sorted()
                  .toArray();
          int[] all = IntStream.range(0, epochs.length).toArray();
          Map<Integer, TileWeights> tiles = new HashMap<>();
          for (int tile = 0; tile < samples.grid.tiles(); tile++) {
            Output out = new Output();
            requireNonNull(histories.get(Partitions.ofTile(samples.grid, tile)))
                .writeWeights(tile, epochs, out);
            TileWeights weights = new TileWeights(samples.frame, epochs.length);
            weights.read(new Input(out.toByteArray()), all);
            tiles.put(tile, weights);
          }
          for (int i = 0; i < 6; i++) {
            Area area = samples.area();
            Counts stored = new Counts(SPAN * length, length);
            histories.values().forEach(history -> history.count(area, stored));
            EpochSample.Subset subset =
                new EpochSample.Subset(new EpochSample(area, epochs.length, tiles), all);

            Counts sampled = EpochSample.count(List.of(subset, subset));

            for (int at = 0; at < sampled.length(); at++) {
              assertThat(withoutFlows(area, sampled, at))
                  .isEqualTo(withoutFlows(area, stored, epochs[at % epochs.length]));
            }
          }
        });
  }

  private static List<Object> withoutFlows(Area area, Counts counts, long epoch) {
    return List.of(
        area.evidence(counts, epoch),
        counts.min(epoch),
        counts.max(epoch),
        counts.blankTiles(epoch));
  }

  @Test
  void aSegmentGivesBackItsBlocksWhateverOrderTheyCameIn() {
    IndexSamples.forSeeds(
        30,
        samples -> {
          List<Block> blocks =
              hour(samples).stream().filter(b -> b.partition() == first(samples)).toList();
          byte[] bytes = live(samples, first(samples), blocks).compact(ORIGIN);
          assertThat(live(samples, first(samples), blocks).compact(ORIGIN)).isEqualTo(bytes);

          Segment segment = open(samples.frame, bytes, new Segment.Cache(0));
          Block one = blocks.get(blocks.size() / 2);
          for (LongPredicate wanted :
              List.<LongPredicate>of(
                  epoch -> true, epoch -> epoch == one.epoch(), epoch -> epoch % 7 > 2)) {
            assertThat(segment.encodedBlocks(wanted))
                .toIterable()
                .extracting(Segment.EncodedBlock::bytes)
                .containsExactlyElementsOf(
                    blocks.stream()
                        .filter(block -> wanted.test(block.epoch()))
                        .map(block -> block.encode(samples.frame.k(), ORIGIN.blockVersion()))
                        .toList());
          }
        });
  }

  @Test
  void anAreaIsInMemoryJustWhenCountingItReadsNothing() {
    IndexSamples.forSeeds(
        5,
        samples -> {
          Segment.Source bytes =
              Segment.Source.of(live(samples, first(samples), hour(samples)).compact(ORIGIN));
          AtomicInteger reads = new AtomicInteger();
          Segment.Source counted =
              (offset, length) -> {
                reads.incrementAndGet();
                return bytes.read(offset, length);
              };
          Segment segment = Segment.open(samples.frame, counted, new Segment.Cache(1 << 24));
          int epochs = samples.frame.epochsPerSpan();
          for (int i = 0; i < 20; i++) {
            Area area = samples.area();
            boolean inMemory = segment.isInMemory(area);
            reads.set(0);
            segment.count(area, new Counts(SPAN * epochs, epochs));

            assertThat(inMemory).isEqualTo(reads.get() == 0);
            assertThat(segment.isInMemory(area)).isTrue();
          }
        });
  }

  @Test
  void aFlippedBitOrAMissingEndIsFound() {
    IndexSamples.forSeeds(
        5,
        samples -> {
          byte[] bytes = live(samples, first(samples), hour(samples)).compact(ORIGIN);
          for (int i = 0; i < 100; i++) {
            int at = samples.random.nextInt(i % 4 == 0 ? 20 : bytes.length);
            byte[] damaged = Arrays.copyOf(bytes, i % 3 == 0 ? at : bytes.length);
            if (i % 3 != 0) {
              damaged[at] ^= (byte) (1 << samples.random.nextInt(Byte.SIZE));
            }
            assertThatThrownBy(() -> open(samples.frame, damaged, new Segment.Cache(0)).verify())
                .isInstanceOf(FormatException.class);
          }
        });
  }

  @Test
  void anHourOfTwoBillionUsersDoesNotOverflow() {
    LiveHistory live = new LiveHistory(HALVERN, 0, 0);
    for (int epoch = 0; epoch < 360; epoch++) {
      live.add(block(epoch, 0, 2_000_000_000));
    }
    Area area = Area.circle(HALVERN, 9.62, 44.73, 500, "area");
    Total expected =
        new Total(
            new WideInteger(720_000_000_000L, 0),
            720_000_000_000L,
            720_000_000_000L,
            WideInteger.ZERO,
            WideInteger.ZERO);
    assertThat(total(live, area)).isEqualTo(expected);
    assertThat(total(open(HALVERN, live.compact(ORIGIN), new Segment.Cache(0)), area))
        .isEqualTo(expected);
  }

  /** The first hour's epochs, added up as an answer adds them. */
  private static Total total(History history, Area area) {
    Counts counts = new Counts(0, 360);
    history.count(area, counts);
    return LongStream.range(0, 360).mapToObj(counts::total).reduce(Total.ZERO, Total::plus);
  }

  @Test
  void aBlockIsTakenOnceAndOnlyWhereItBelongs() {
    LiveHistory live = new LiveHistory(HALVERN, 0, 0);
    long elsewhere = HALVERN.grid().regionAt(0, 64, 0);
    for (Block stray : List.of(block(360, 0, 20), block(5, 0, 19), block(5, elsewhere, 20))) {
      assertThatIllegalArgumentException().isThrownBy(() -> live.add(stray));
    }
    assertThat(live.holds(5)).isFalse();
    assertThat(live.add(block(5, 0, 20))).isTrue();
    assertThat(live.add(block(5, 0, 20))).isFalse();
    assertThat(total(live, Area.circle(HALVERN, 9.62, 44.73, 500, "area")).min()).isEqualTo(20);
  }

  @Test
  void visitsAreThosePresentAndThoseWhoFlowInBeforeTheLastEpoch() {
    Counts counts = new Counts(0, 3);
    for (int epoch = 0; epoch < 3; epoch++) {
      counts.add(epoch, 100 * Share.WHOLE, 60, 200);
      counts.addInflow(epoch, (10L + epoch) << BoundaryFlux.RATE_BITS);
    }
    Total first = counts.total(0);
    Total last = counts.total(2);
    assertThat(Visits.estimate(first, last, first.plus(counts.total(1)).plus(last))).isEqualTo(121);
  }

  @Test
  void driftAddsToVisitsOnlyAsFarAsVectorsShowTraffic() {
    assertThat(visits(0, 30)).isEqualTo(100);
    assertThat(visits(5, 30)).isEqualTo(125);
    assertThat(visits(10, 30)).isEqualTo(140);
  }

  private static double visits(long inflow, long drift) {
    Counts counts = new Counts(0, 2);
    counts.add(0, 100 * Share.WHOLE, 60, 200);
    counts.addInflow(0, inflow << BoundaryFlux.RATE_BITS);
    counts.addDrift(0, drift << BoundaryFlux.RATE_BITS);
    return Visits.estimate(counts.total(0), counts.total(1), counts.total(0).plus(counts.total(1)));
  }

  private static Block block(long epoch, long region, int weight) {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    objects.add(CloakedObjects.key(region, 0), weight);
    return new Block(epoch, 0, objects.build());
  }

  /** One span's blocks, in order, with few or many gaps. */
  private static List<Block> hour(IndexSamples samples) {
    List<Block> blocks = new ArrayList<>();
    int epochs = samples.frame.epochsPerSpan();
    int oneIn = samples.random.nextBoolean() ? 2 : 30;
    for (int i = 0; i < epochs; i++) {
      if (i == 7 || samples.random.nextInt(oneIn) != 0) {
        blocks.addAll(samples.epoch(SPAN * epochs + i));
      }
    }
    return blocks;
  }

  private static LiveHistory live(IndexSamples samples, int partition, List<Block> blocks) {
    List<Block> arrivals = new ArrayList<>(blocks);
    if (samples.random.nextBoolean()) {
      Collections.shuffle(arrivals, samples.random);
    }
    LiveHistory live = new LiveHistory(samples.frame, partition, SPAN);
    arrivals.stream().filter(block -> block.partition() == partition).forEach(live::add);
    return live;
  }

  private static int first(IndexSamples samples) {
    return Partitions.ofTile(samples.grid, 0);
  }

  private static Segment open(ReferenceFrame frame, byte[] bytes, Segment.Cache cache) {
    return Segment.open(frame, Segment.Source.of(bytes), cache);
  }
}
