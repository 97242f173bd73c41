package throng.proxy.wire;

/**
 * Phones by tile, in the form that proxies of release 0.6.0 send and read.
 *
 * @param byPlot empty unless it is from that release
 */
public record PlotCounts(TileCounts byTile, TileCounts byPlot) {
  public static PlotCounts of(TileCounts byTile) {
    return new PlotCounts(byTile, TileCounts.NONE);
  }
}
