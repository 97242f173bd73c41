package throng.storage.writes;

import java.util.Arrays;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.Block;
import throng.model.BlockId;
import throng.model.FormatException;
import throng.model.Grid;
import throng.model.Partitions;
import throng.model.PlaceBlock;
import throng.model.flows.FlowBlock;

/**
 * Checks a block that arrives. Beyond the checksum, this is what lets a segment give the very same
 * bytes back. A block comes before the manifest that states its rules, so only version 1's, whose
 * rules never change, can be held to a grid.
 */
final class BlockValidator {
  private final ReferenceFrames frames;
  private final int motions;

  BlockValidator(ReferenceFrames frames) {
    this.frames = frames;
    motions = frames.parameters().motions().size();
  }

  /** Throws a {@link FormatException} unless it is well formed. */
  BlockId check(byte[] bytes) {

    byte[] canonical =
        PlaceBlock.FORMAT.isKindOf(bytes)
            ? PlaceBlock.decode(bytes).encode()
            : FlowBlock.FORMAT.isKindOf(bytes) ? flows(bytes) : cells(bytes);
    require(Arrays.equals(canonical, bytes), "a block is not in canonical form");
    return BlockId.of(bytes);
  }

  private byte[] flows(byte[] bytes) {
    FlowBlock block = FlowBlock.decode(bytes);
    require(block.rules().k() >= frames.parameters().k(), "a block of flows has too low a k");
    return block.encode();
  }

  private byte[] cells(byte[] bytes) {
    Block block = Block.decode(bytes);
    int k = Block.kOf(bytes);
    require(k >= frames.parameters().k(), "a block is not in canonical form: its k is too low");
    for (int i = 0; i < block.objects().size(); i++) {
      require(block.objects().motion(i) < motions, "a block has an unknown motion class");
    }
    if (Partitions.version(block.partition()) == 1) {
      requireFit(block, k, frames.of(frames.parameters().versionOneRules()));
    }
    return block.encode(k);
  }

  private static void requireFit(Block block, int k, ReferenceFrame frame) {
    require(k == frame.k(), "a block is not in canonical form");
    Grid grid = frame.grid();
    for (int i = 0; i < block.objects().size(); i++) {
      int tile = grid.tile(block.objects().region(i));
      require(
          tile < grid.tiles() && Partitions.ofTile(grid, tile) == block.partition(),
          "a block has a region outside its partition");
    }
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw FormatException.corrupt(problem);
    }
  }
}
