package throng.gateway.read;

import java.util.List;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Block;
import throng.protocol.EpochSummary;

/** Some or all partitions of an epoch that is not a gap, indexed for predictions and heat maps. */
public record EpochSnapshot(
    ReferenceFrame frame, EpochSummary summary, List<Block> blocks, DualSpaceIndex index) {}
