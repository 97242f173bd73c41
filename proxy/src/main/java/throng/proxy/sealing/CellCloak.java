package throng.proxy.sealing;

import java.util.ArrayList;
import java.util.List;
import throng.cloak.CellTally;
import throng.cloak.CloakedPartition;
import throng.cloak.DoubtedRegion;
import throng.cloak.Holdback;
import throng.cloak.PartitionCloak;
import throng.cloak.ThinTiles;
import throng.model.Block;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.ProxyProtocol.Cloaked;
import throng.proxy.wire.ProxyProtocol.CloakedBlock;

/** Cloaks partitions of cells on one thread, and gathers what the sealer is told of them. */
public final class CellCloak {
  private final PartitionCloak cloak;
  private final Rules rules;
  private final Grid grid;
  private final long epoch;
  private final List<DoubtedRegion> doubted = new ArrayList<>();
  private final List<ThinTiles> thin = new ArrayList<>();
  private final PlotCounts.Builder present = new PlotCounts.Builder();

  public CellCloak(Parameters parameters, Rules rules, Grid grid, Holdback holdback, long epoch) {
    cloak = new PartitionCloak(parameters, rules, grid, holdback, epoch);
    this.rules = rules;
    this.grid = grid;
    this.epoch = epoch;
  }

  /** With {@code takeBack}, one of its groups is left to the rest object. */
  public CloakedBlock cloak(int partition, List<CellTally> tallies, boolean takeBack) {
    CloakedPartition cloaked = cloak.apply(partition, tallies, this::count);
    doubted.addAll(cloaked.doubted());
    thin.addAll(cloaked.thin());
    if (takeBack) {
      cloaked = cloaked.takeBack(grid, rules.k());
    }
    present.addReleased(grid, cloaked.objects());
    return new CloakedBlock(
        partition,
        new Block(epoch, partition, cloaked.objects()).encode(rules.k()),
        cloaked.weight(),
        cloaked.releasedTiles(),
        cloaked.inBlankTiles(),
        cloaked.denseTiles().toArray());
  }

  /** Only a tile that released something can have plots. */
  private void count(int tile, int users, boolean released, int[] unmoving) {
    present.addTile(tile, users);
    if (released) {
      present.addStill(grid, tile, unmoving);
    }
  }

  /** The reply with some blocks, which include all that it has made. */
  public Cloaked reply(List<CloakedBlock> blocks) {
    return new Cloaked(blocks, present.build(), doubted, ThinTiles.merged(thin));
  }
}
