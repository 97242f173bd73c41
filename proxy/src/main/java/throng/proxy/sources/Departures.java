package throng.proxy.sources;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Sender.Group;
import throng.proxy.wire.ScanCounts.Ground;

/**
 * The phones that have left each tile, or switched off there with their senders vouching, since a
 * sender of its phones stopped. So a few that are missing don't pass for most of a town once its
 * crowd has gone. See {@code journal/ending-a-towns-wait.md}.
 */
final class Departures {
  /** One that is down to this share of the phones that it kept has emptied of the others too. */
  static final double EMPTIED = 0.25;

  /** The scan finds a stopped sender's tiles within about so long. */
  private static final double FADING_MILLIS = 20_000;

  private final Grounds grounds;
  private final Patches patches;
  private final Supplier<PatchSums> left;

  Departures(Grounds grounds, @Nullable Census census) {
    this.grounds = grounds;
    patches = grounds.patches;
    left = Suppliers.memoize(() -> census == null ? patches.empty() : census.departed(patches));
  }

  double of(PatchId tile) {
    return left.get().of(tile);
  }

  /** Whether a tile that lacks so many has emptied of more than that. */
  boolean emptied(PatchId tile, double lacking) {
    double gone = of(tile);
    if (gone <= lacking || grounds.facts.shed() || !patches.beyondNoise(gone, 1)) {
      return false;
    }
    double now = grounds.held().noisyWith(tile, grounds.facts.counts().marked().in(tile.id()));
    double rest = Math.max(now, grounds.had().of(tile) - lacking);
    return rest < EMPTIED * (rest + gone);
  }

  /** What the next census keeps, given its numbers. */
  PatchSums next(PatchSums numbers) {
    Group[] stopped = {Group.QUIET, Group.TAKEN, Group.REPLACED};
    PatchSums theirs = patches.sum(grounds.sum(Ground::standing, stopped));
    theirs.add(grounds.sum(Ground::missing, stopped));
    EpochFacts facts = grounds.facts;
    double kept = StrictMath.exp(-facts.millisSince(facts.previous()) / FADING_MILLIS);
    PatchSums next = patches.empty();
    PatchSums had = grounds.had();
    for (PatchId tile : had.at(PatchLevel.TILE)) {
      boolean watched = patches.noise().mayShow(theirs.of(tile));
      double gone = (watched ? 1 : kept) * of(tile) + had.of(tile) - numbers.of(tile);
      if (watched || gone >= patches.noise().floor()) {
        next.put(tile, gone);
      }
    }
    return next;
  }
}
