package throng.checker.evidence;

import com.google.common.collect.Streams;
import java.util.List;
import throng.model.PlaceBlock;
import throng.model.flows.FlowBlock;
import throng.protocol.BlockReader.StoredEpoch;

/** Turns what storage serves back into the bytes that it received. */
public final class EncodedBlocks {
  private EncodedBlocks() {}

  /** An epoch's blocks, of cells, places and flows. */
  public static List<byte[]> of(StoredEpoch epoch, int k) {
    return Streams.concat(
            epoch.blocks().stream().map(block -> block.encode(k)),
            epoch.placeBlocks().stream().map(PlaceBlock::encode),
            epoch.flowBlocks().stream().map(FlowBlock::encode))
        .toList();
  }
}
