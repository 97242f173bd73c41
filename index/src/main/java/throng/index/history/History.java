package throng.index.history;

import java.util.List;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.model.Output;

/** The blocks of one partition in one span of time, indexed by place. Threads may share it. */
public sealed interface History permits LiveHistory, Segment {
  /**
   * Adds this partition's numbers to each epoch of {@code into} that is held. An epoch that is not
   * held gets nothing, so the caller must know that it is a gap or ask elsewhere.
   */
  void count(Area area, Counts into);

  /** Writes a tile in some rising epochs, for {@link TileWeights#read}. One not held has zeros. */
  void writeWeights(int tile, long[] wanted, Output out);

  /** The same for some tiles, one after another, but with no region smaller than the tile. */
  void writeTotals(List<Integer> tiles, long[] wanted, Output out);
}
