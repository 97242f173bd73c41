package throng.rivals.privacy;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.SplittableRandom;
import throng.cloak.CellTally;
import throng.cloak.Holdback;
import throng.cloak.PartitionCloak;
import throng.cloak.VagueCloak;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.ManifestPart;
import throng.model.Parameters;
import throng.model.PlaceBlock;
import throng.model.Rules;
import throng.proxy.places.PlaceCloak;
import throng.proxy.places.PlaceIndex;
import throng.proxy.places.PlaceTally;

/** The trusted side: the shipped code under one secret. All that it gives out has been bytes. */
final class Proxies {
  private static final int MAX_FIRST_EPOCH = 1 << 27;

  private final Parameters parameters;
  private final Rules rules;
  private final Grid grid;
  private final Holdback holdback;

  /** It is random, so that trials fall differently among the noise's knots. */
  private final long firstEpoch;

  Proxies(Phones phones, double scale, long secret) {
    parameters = phones.parameters.withHoldback(scale);
    rules = parameters.initialRules();
    grid = phones.grid;
    holdback = new Holdback(Longs.toByteArray(secret), scale);
    firstEpoch = new SplittableRandom(secret).nextInt(MAX_FIRST_EPOCH);
  }

  Release release(int step, Crowd... crowds) {
    long epoch = firstEpoch + step;
    ListMultimap<Integer, CellTally> tallies = MultimapBuilder.treeKeys().arrayListValues().build();
    for (Crowd crowd : crowds) {
      crowd.tallies().forEach(tallies::put);
    }
    Long2IntMap weights = new Long2IntOpenHashMap();
    for (int partition : tallies.keySet()) {
      CloakedObjects cloaked =
          PartitionCloak.apply(
                  parameters, rules, grid, holdback, epoch, partition, tallies.get(partition))
              .objects();
      byte[] bytes = new Block(epoch, partition, cloaked).encode(rules.k());
      CloakedObjects stored = Block.decode(bytes).objects();
      for (int i = 0; i < stored.size(); i++) {
        weights.put(stored.keys().get(i), stored.weight(i));
      }
    }
    return new Release(grid, rules, epoch, weights);
  }

  /** What a manifest says of so many phones in blank tiles. */
  int stated(int inBlankTiles, long epoch) {
    return VagueCloak.stateBlankTiles(EpochTotals.V2.ofGap(rules), inBlankTiles, holdback, epoch)
        .parts()
        .get(ManifestPart.IN_BLANK_TILES)
        .orElseThrow();
  }

  /** The block of the first thousand places. */
  PlaceBlock release(long epoch, PlaceIndex index, List<PlaceTally> tallies) {
    return release(rules.k(), epoch, index, tallies);
  }

  /** The same, once the operator has set another k. */
  PlaceBlock release(int k, long epoch, PlaceIndex index, List<PlaceTally> tallies) {
    int partition = index.partitions(epoch).get(0);
    return PlaceBlock.decode(
        PlaceCloak.apply(k, holdback, epoch, partition, index, tallies).encode());
  }
}
