package throng.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.index.history.CompactedBlocks;
import throng.index.history.PlaceColumn;
import throng.index.history.PlaceColumns;
import throng.index.history.PlaceRows;
import throng.index.history.PlaceSegment;
import throng.index.history.Segment;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.model.PlaceBlock;
import throng.model.PlaceNotes;

class PlaceColumnsTest {
  private static final int PARTITION = PlaceBlock.FIRST_PARTITION + 1;
  private static final int FIRST_PLACE = PlaceBlock.firstPlace(PARTITION);
  private static final long SPAN = 499_000;
  private static final int EPOCHS = 360;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aSegmentGivesBackEachBlockAndEachColumn(long seed) {
    List<PlaceBlock> blocks = randomHour(new Random(seed));
    PlaceColumns columns = columns(blocks);
    PlaceSegment segment = open(Segment.Source.of(columns.compact(SPAN, Digest.NONE)));
    assertThat(
            ImmutableList.copyOf(
                Iterators.transform(segment.encodedBlocks(), Segment.EncodedBlock::bytes)))
        .containsExactlyElementsOf(blocks.stream().map(PlaceBlock::encode).toList());
    for (int place = FIRST_PLACE; place < FIRST_PLACE + 45; place++) {
      Output sent = new Output();
      segment.columns(List.of(place)).get(0).write(sent);
      assertThat(rows(PlaceColumn.read(new Input(sent.toByteArray())), place))
          .isEqualTo(rows(columns.column(place), place))
          .isEqualTo(rows(blocks, place));
    }
  }

  @Test
  void aColumnIsReadAlone() {
    byte[] bytes = columns(randomHour(new Random(1))).compact(SPAN, Digest.NONE);
    int[] read = {0};
    PlaceSegment segment =
        open(
            (offset, length) -> {
              read[0] += length;
              return Segment.Source.of(bytes).read(offset, length);
            });
    read[0] = 0;
    int length = segment.columns(List.of(FIRST_PLACE + 7)).get(0).changes().length;
    assertThat(read[0]).isBetween(length, length + 16).isLessThan(bytes.length / 10);
  }

  @Test
  void anyDamagedOrMissingByteIsNoticed() {
    byte[] bytes = columns(randomHour(new Random(1)).subList(0, 20)).compact(SPAN, Digest.NONE);
    for (int at = 0; at < bytes.length; at++) {
      byte[] damaged = bytes.clone();
      damaged[at] ^= 4;
      for (byte[] bad : List.of(damaged, Arrays.copyOf(bytes, at))) {
        assertThatThrownBy(() -> open(Segment.Source.of(bad)).verify())
            .isInstanceOf(FormatException.class);
      }
    }
  }

  private static PlaceSegment open(Segment.Source source) {
    return (PlaceSegment) CompactedBlocks.open(null, PARTITION, source, new Segment.Cache(0));
  }

  private static PlaceColumns columns(List<PlaceBlock> blocks) {
    PlaceColumns columns = new PlaceColumns(PARTITION);
    blocks.forEach(columns::add);
    return columns;
  }

  private static List<PlaceBlock> rows(PlaceColumn column, int place) {
    List<PlaceBlock> rows = new ArrayList<>();
    for (PlaceColumn.Run run : column.timeline()) {
      BitSet all = new BitSet();
      all.set(0, (int) (run.end() - run.first()));
      PlaceRows read = new PlaceRows(place, run.first(), all.length());
      read.add(column, all);
      LongStream.range(run.first(), run.end())
          .filter(read::has)
          .forEach(
              epoch ->
                  rows.add(
                      new PlaceBlock(
                          epoch, PARTITION, read.since(epoch), List.of(read.entry(epoch)))));
    }
    return rows;
  }

  private static List<PlaceBlock> rows(List<PlaceBlock> blocks, int place) {
    return blocks.stream()
        .flatMap(
            block ->
                block.entries().stream()
                    .filter(entry -> entry.place() == place)
                    .map(e -> new PlaceBlock(block.epoch(), PARTITION, block.since(), List.of(e))))
        .toList();
  }

  /**
   * With both versions, gaps, lost memory, places that come and go, blanks, and the largest
   * numbers.
   */
  private static List<PlaceBlock> randomHour(Random random) {
    List<PlaceBlock> blocks = new ArrayList<>();
    long since = 0;
    for (int at = 0; at < EPOCHS; at += random.nextInt(20) == 0 ? 3 : 1) {
      long epoch = SPAN * EPOCHS + at;
      since = random.nextInt(100) == 0 ? epoch : since;
      int rungs = at % 30 == 29 ? 29 + random.nextInt(3) : 0;
      List<PlaceBlock.Entry> entries = new ArrayList<>();
      for (int index = 0; index < 40; index++) {
        int kind = index % 4;
        if (index % 5 != 0 || (at + 9 * index) / 100 % 2 == 0) {
          entries.add(
              new PlaceBlock.Entry(
                  FIRST_PLACE + index,
                  1 + (at / 150 + index) % 3,
                  count(random, kind),
                  count(random, kind),
                  ImmutableIntArray.copyOf(IntStream.range(0, rungs).map(i -> count(random, kind))),
                  at / 50 % 3 == 0 ? null : notes(random, kind)));
        }
      }
      blocks.add(new PlaceBlock(epoch, PARTITION, since, entries));
    }
    return blocks;
  }

  private static PlaceNotes notes(Random random, int kind) {
    return new PlaceNotes(
        count(random, kind) == 0,
        count(random, kind),
        count(random, kind),
        ImmutableIntArray.copyOf(PlaceNotes.RETURN_AGES.stream().map(age -> count(random, kind))),
        count(random, kind),
        count(random, kind));
  }

  private static int count(Random random, int kind) {
    return switch (kind) {
      case 0 -> 0;
      case 1 -> random.nextInt(30) == 0 ? 20 : 0;
      case 2 -> 500 + random.nextInt(3);
      default -> random.nextBoolean() ? Integer.MAX_VALUE : 0;
    };
  }
}
