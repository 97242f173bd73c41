package throng.storage;

import com.google.common.collect.Maps;
import com.google.common.primitives.ImmutableIntArray;
import java.security.PrivateKey;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.index.geometry.Share;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.Completeness;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Partitions;
import throng.model.PlaceBlock;
import throng.model.PlaceCount;
import throng.model.Rest;
import throng.model.Rules;
import throng.model.Signed;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;
import throng.testkit.VersionOne;

/** Makes a chain of random releases, and remembers it as the truth to compare storage with. */
public final class Releases {
  private static final int OBJECTS = 60;

  /** One epoch. Signing is slow, so it is done only for what is published. */
  public record Release(
      Manifest manifest,
      List<Block> blocks,
      List<PlaceBlock> placeBlocks,
      SortedMap<Integer, byte[]> encoded) {
    long epoch() {
      return manifest.epoch();
    }

    List<FlowBlock> flowBlocks() {
      return Maps.filterKeys(encoded, Partitions::holdsFlows).values().stream()
          .map(FlowBlock::decode)
          .toList();
    }
  }

  private final ReferenceFrames frames;
  private final NavigableMap<Long, Rules> rules = new TreeMap<>();
  private final RandomGenerator random;
  private final PrivateKey key;
  private final NavigableMap<Long, Release> all = new TreeMap<>();
  private long expiredBefore = Epochs.NONE;
  private Completeness coverage = Completeness.COMPLETE;
  private boolean flows;

  Releases(ReferenceFrames frames, RandomGenerator random, PrivateKey key) {
    this.frames = frames;
    rules.put(Long.MIN_VALUE, frames.parameters().initialRules());
    this.random = random;
    this.key = key;
  }

  public NavigableMap<Long, Release> all() {
    return all;
  }

  /** Has the epochs from one on made under other rules. */
  public void changeRules(long from, Rules changed) {
    rules.put(from, changed);
  }

  ReferenceFrame frameAt(long epoch) {
    return frames.of(rules.floorEntry(epoch).getValue());
  }

  public void expireBefore(long epoch) {
    expiredBefore = epoch;
  }

  /** Has later releases state this coverage. */
  public void setCoverage(Completeness stated) {
    coverage = stated;
  }

  /** Has one later epoch in nine carry a block of flows. */
  void carryFlows() {
    flows = true;
  }

  public Release decide(long epoch, boolean gap) {
    Release release = draft(epoch, gap);
    all.put(epoch, release);
    return release;
  }

  /** A release that could follow the one before this epoch, and is not remembered. */
  public Release draft(long epoch, boolean gap) {
    ReferenceFrame frame = frameAt(epoch);
    boolean first = frame.rules().version() == 1;
    List<Block> blocks = gap ? List.of() : Partitions.split(frame.grid(), epoch, objects(frame));
    // A partition of places that comes and goes within a span.
    List<PlaceBlock> places = gap || first || epoch % 3 == 1 ? List.of() : List.of(places(epoch));
    SortedMap<Integer, byte[]> encoded = new TreeMap<>();
    blocks.forEach(block -> encoded.put(block.partition(), encode(block)));
    places.forEach(block -> encoded.put(block.partition(), block.encode()));
    if (flows && !gap && epoch % 9 == 0) {
      FlowRow row = new FlowRow(FlowLevel.GROUP, FlowPairs.of(1, 2), 40, 9, DurationBins.NONE);
      FlowPeriod hour = new FlowPeriod(epoch - 17, epoch - 5, false);
      FlowBlock block = new FlowBlock(epoch, hour, 3, new FlowRules(20, 1), 0, List.of(row));
      encoded.put(block.partition(), block.encode());
    }
    Map<Integer, Digest> digests = Maps.transformValues(encoded, Digest::of);
    var before = all.lowerEntry(epoch);
    ManifestId parent = before == null ? ManifestId.NONE : before.getValue().manifest.id();
    int rest = gap || random.nextInt(4) == 0 ? 0 : random.nextInt(20, 5000);
    Manifest manifest =
        first
            ? VersionOne.manifest(
                epoch,
                parent,
                List.copyOf(digests.values()),
                firstTotals(frame, rest),
                expiredBefore)
            : Manifest.of(
                epoch,
                parent,
                digests,
                EpochTotals.V2.of(frame.rules(), 0, rest, OBJECTS, coverage),
                expiredBefore);
    return new Release(manifest, blocks, places, encoded);
  }

  private EpochTotals.V1 firstTotals(ReferenceFrame frame, int rest) {
    return new EpochTotals.V1(
        rest == 0 ? null : new Rest(frame.grid().tileBox(random.nextInt(2)), rest),
        64 - random.nextInt(2),
        64,
        random.nextBoolean() ? List.of() : List.of(new PlaceCount(1, List.of(40, 20))));
  }

  private PlaceBlock places(long epoch) {
    PlaceBlock.Entry entry =
        new PlaceBlock.Entry(1, 1, random.nextInt(20, 9000), 9000, ImmutableIntArray.of());
    return new PlaceBlock(epoch, PlaceBlock.partitionOf(1), epoch, List.of(entry));
  }

  public byte[] encode(Block block) {
    return block.encode(frameAt(block.epoch()).k());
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
        long share = area.shape().share(area.frame().grid().servedBox(objects.region(i)));
        count += objects.weight(i) * Share.count(share);
        min += (long) objects.weight(i) * Share.min(share);
        max += (long) objects.weight(i) * Share.max(share);
      }
    }
    return List.of(count, min, max);
  }

  private CloakedObjects objects(ReferenceFrame frame) {
    Grid grid = frame.grid();
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    LongStream.generate(
            () ->
                CloakedObjects.key(
                    grid.regionOfCell(
                        grid.nearestCell(
                            random.nextInt(grid.extent().east()),
                            random.nextInt(grid.extent().north())),
                        random.nextInt(grid.topLevel() + 1)),
                    random.nextInt(frame.motions().size())))
        .limit(OBJECTS)
        .sorted()
        .distinct()
        .forEach(each -> objects.add(each, frame.k() * random.nextInt(1, 9)));
    return objects.build();
  }
}
