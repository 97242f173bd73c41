package throng.checker.evidence;

import java.util.List;
import java.util.stream.Stream;
import throng.model.PlaceBlock;
import throng.protocol.BlockReader.StoredEpoch;

/** Turns what storage serves back into the bytes that it received. */
public final class EncodedBlocks {
  private EncodedBlocks() {}

  /** An epoch's blocks, of cells and of places. */
  public static List<byte[]> of(StoredEpoch epoch, int k) {
    return Stream.concat(
            epoch.blocks().stream().map(block -> block.encode(k)),
            epoch.placeBlocks().stream().map(PlaceBlock::encode))
        .toList();
  }
}
