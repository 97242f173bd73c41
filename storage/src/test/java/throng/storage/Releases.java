package throng.storage;

import java.security.PrivateKey;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.Partitions;
import throng.model.PlaceCount;
import throng.model.Rest;
import throng.model.Signed;

/** Makes a chain of random releases, and remembers it as the truth to compare storage with. */
public final class Releases {
  private static final int OBJECTS = 60;

  /** One epoch. Signing is slow, so it is done only for what is published. */
  public record Release(Manifest manifest, List<Block> blocks) {
    long epoch() {
      return manifest.epoch();
    }
  }

  private final ReferenceFrame frame;
  private final RandomGenerator random;
  private final PrivateKey key;
  private final NavigableMap<Long, Release> all = new TreeMap<>();
  private long expiredBefore = Epochs.NONE;

  Releases(ReferenceFrame frame, RandomGenerator random, PrivateKey key) {
    this.frame = frame;
    this.random = random;
    this.key = key;
  }

  public NavigableMap<Long, Release> all() {
    return all;
  }

  public void expireBefore(long epoch) {
    expiredBefore = epoch;
  }

  public Release decide(long epoch, boolean gap) {
    Release release = draft(epoch, gap);
    all.put(epoch, release);
    return release;
  }

  /** A release that could follow the one before this epoch, and is not remembered. */
  public Release draft(long epoch, boolean gap) {
    List<Block> blocks = gap ? List.of() : Partitions.split(frame.grid(), epoch, objects());
    var before = all.lowerEntry(epoch);
    Box box = frame.grid().tileBox(random.nextInt(2));
    return new Release(
        new Manifest(
            epoch,
            before == null ? Epochs.NONE : before.getKey(),
            before == null ? Digest.NONE : Digest.of(before.getValue().manifest.encode()),
            blocks.stream().map(block -> Digest.of(encode(block))).toList(),
            gap || random.nextInt(4) == 0 ? null : new Rest(box, random.nextInt(20, 5000)),
            64 - random.nextInt(2),
            64,
            expiredBefore,
            random.nextBoolean() ? List.of() : List.of(new PlaceCount(1, List.of(40, 20)))),
        blocks);
  }

  public byte[] encode(Block block) {
    return block.encode(frame.k());
  }

  public Signed sign(byte[] content) {
    return Signed.sign(content, key);
  }

  /** By a plain scan: one epoch's fixed-point count, minimum and maximum over its blocks. */
  List<Long> scan(Area area, long epoch) {
    long count = 0;
    long min = 0;
    long max = 0;
    Release release = all.get(epoch);
    for (Block block : release == null ? List.<Block>of() : release.blocks) {
      CloakedObjects objects = block.objects();
      for (int i = 0; i < objects.size(); i++) {
        long share = area.shape().share(frame.grid().box(objects.region(i)));
        count += objects.weight(i) * Share.count(share);
        min += (long) objects.weight(i) * Share.min(share);
        max += (long) objects.weight(i) * Share.max(share);
      }
    }
    return List.of(count, min, max);
  }

  private CloakedObjects objects() {
    Grid grid = frame.grid();
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    LongStream.generate(
            () ->
                CloakedObjects.key(
                    grid.regionAt(
                        random.nextInt(grid.topLevel() + 1),
                        random.nextInt(grid.columns()),
                        random.nextInt(grid.rows())),
                    random.nextInt(frame.motions().size())))
        .limit(OBJECTS)
        .sorted()
        .distinct()
        .forEach(each -> objects.add(each, frame.k() * random.nextInt(1, 9)));
    return objects.build();
  }
}
