package throng.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import throng.index.counts.Counts;
import throng.model.BlockId;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CatalogStamp;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.FormatException;
import throng.model.ManifestId;
import throng.model.ManifestPart;
import throng.model.ManifestParts;
import throng.model.PlaceCount;
import throng.model.Rest;
import throng.model.Rules;
import throng.model.Signed;
import throng.model.legacy.EpochCoverage;
import throng.net.rpc.Codec;

/** Each message survives the wire, and no damage to it is worse than a {@link FormatException}. */
class CodecsTest {
  private static final int SEEDS = 200;
  private static final int MUTATIONS = 30;

  @Test
  void everyMessageComesBackAndNoDamageEscapes() {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      Slice slice = slice(random);
      Signed signed = new Signed(bytes(random), bytes(random));
      Counts counts = new Counts(random.nextInt(), 3);
      counts.add(counts.first() + 1, random.nextLong(1L << 50), 20, 60);
      ManifestId id = new ManifestId(-seed, Digest.of(bytes(random)));
      check(seed, ReadProtocol.WATCH.request(), new ReadProtocol.Seen(random.nextLong(), seed, id));
      check(
          seed,
          ReadProtocol.WATCH.response(),
          new ReadProtocol.News(signed, null, -seed, seed, id, Ancestry.values()[seed % 3]));
      check(
          seed,
          ReadProtocol.SUMMARIES.request(),
          new AnchoredRead<>(id, new ReadProtocol.Range(-seed, random.nextLong())));
      check(
          seed,
          ReadProtocol.PLACE_SUMMARIES.request(),
          new AnchoredRead<>(
              id, new ReadProtocol.PlaceRange(seed, new ReadProtocol.Range(-seed, 9))));
      check(seed, ReadProtocol.SUMMARIES.response(), summaries(random));
      check(
          seed,
          ReadProtocol.BLOCKS.request(),
          new AnchoredRead<>(id, List.of(slice, slice(random))));
      check(
          seed,
          ReadProtocol.BLOCKS.response(),
          List.of(new SliceResult<>(slice, List.of(bytes(random)))));
      check(
          seed,
          CountProtocol.COUNTS.request(),
          new AnchoredRead<>(
              id, new CountProtocol.Question(bytes(random), List.of(slice), seed % 3 * 5000)));
      check(
          seed,
          TileProtocol.WEIGHTS.request(),
          new AnchoredRead<>(id, new TileProtocol.Question(List.of(0, seed), List.of(slice))));
      check(seed, CountProtocol.COUNTS.response(), List.of(new SliceResult<>(slice, counts)));
      check(
          seed,
          RepairProtocol.VOUCH.request(),
          new AnchoredRead<>(id, new RepairProtocol.Spare(slice, seed)));
    }
  }

  private static <T> void check(int seed, Codec<T> codec, T message) {
    ByteBuf out = Unpooled.buffer();
    codec.write(message, out);
    byte[] bytes = ByteBufUtil.getBytes(out);
    assertThat(codec.read(out)).as("seed %d", seed).usingRecursiveComparison().isEqualTo(message);
    RandomGenerator random = new SplittableRandom(seed);
    for (int i = 0; i < MUTATIONS; i++) {
      byte[] damaged =
          Arrays.copyOf(bytes, i % 3 == 0 ? random.nextInt(1, bytes.length + 5) : bytes.length);
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      Throwable thrown = catchThrowable(() -> codec.read(Unpooled.wrappedBuffer(damaged)));
      if (thrown != null) {
        assertThat(thrown).as("seed %d", seed).isInstanceOf(FormatException.class);
      }
    }
  }

  private static Slice slice(RandomGenerator random) {
    BitSet epochs = new BitSet();
    for (int runs = random.nextInt(4); runs > 0; runs--) {
      int start = random.nextBoolean() ? 0 : random.nextInt(Slice.MAX_EPOCHS);
      epochs.flip(start, random.nextInt(start, Slice.MAX_EPOCHS + 1));
    }
    return new Slice(random.nextInt(BlockId.PARTITION_LIMIT), random.nextInt(), epochs);
  }

  private static List<EpochSummary> summaries(RandomGenerator random) {
    List<EpochSummary> summaries = new ArrayList<>();
    long epoch = random.nextInt();
    for (int left = random.nextInt(12); left > 0; left--) {
      epoch += random.nextInt(1, 3);
      List<Integer> partitions = List.of(16, 17, 1024).subList(0, random.nextInt(4));
      summaries.add(
          new EpochSummary(
              epoch, partitions, random.nextBoolean() ? firstTotals(random) : totals(random)));
    }
    return summaries;
  }

  private static EpochTotals firstTotals(RandomGenerator random) {
    Rest rest = new Rest(new Box(0, 0, 9, 9 + random.nextInt(2)), random.nextInt(1, 9000));
    return new EpochTotals.V1(
        random.nextInt(4) == 0 ? null : rest,
        random.nextInt(2),
        64,
        random.nextBoolean() ? List.of() : List.of(new PlaceCount(1, List.of(40, 0))));
  }

  private static EpochTotals totals(RandomGenerator random) {
    EpochCoverage.District district = new EpochCoverage.District(3, 900, random.nextInt(2));
    return new EpochTotals.V2(
        new Rules(2, new Bounds(9.62, 44, 10, 45), 20 + random.nextInt(2), 0.5, 30_000),
        random.nextInt(2),
        random.nextInt(9000),
        random.nextInt(900),
        random.nextBoolean() ? EpochCoverage.FULL : new EpochCoverage(9000, 50, List.of(district)),
        parts(random));
  }

  private static ManifestParts parts(RandomGenerator random) {
    ManifestParts parts =
        random.nextBoolean()
            ? ManifestParts.NONE
            : ManifestParts.NONE.with(ManifestPart.ESTIMATOR, random.nextInt(2));
    return random.nextBoolean()
        ? parts
        : parts.with(ManifestPart.CATALOG, new CatalogStamp(random.nextInt(2), Digest.NONE));
  }

  private static byte[] bytes(RandomGenerator random) {
    byte[] bytes = new byte[random.nextInt(20)];
    random.nextBytes(bytes);
    return bytes;
  }
}
