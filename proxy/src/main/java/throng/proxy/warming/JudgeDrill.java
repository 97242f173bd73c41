package throng.proxy.warming;

import java.util.Arrays;
import java.util.SplittableRandom;
import throng.cloak.Holdback;
import throng.model.Completeness;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.sources.Judgement;
import throng.proxy.sources.Patches;
import throng.proxy.sources.SourceMemory;
import throng.proxy.sources.SourceNoise;
import throng.proxy.warming.MadeUpSource.Shares;

/**
 * Judges epochs of a {@link MadeUpSource}. Only a sealer runs that code, so a follower would first
 * compile it in a takeover.
 */
final class JudgeDrill {
  private static final int TILES = 10_000;
  private static final int EPOCHS = 24;
  private static final int EPOCHS_A_LAG = 12;

  /** A tile's phones are log-normal, so some tiles show and some are too thin. */
  private static final double MEAN_LOG = 5;

  private static final double SD_LOG = 1.5;

  private JudgeDrill() {}

  /** Gives the word on the last epoch, in which the source lags. */
  static Completeness run(Parameters parameters) {
    Rules rules = parameters.initialRules();
    Grid grid = parameters.grid(rules);
    SplittableRandom random = new SplittableRandom(1);
    int[] byTile = new int[Math.min(TILES, grid.tiles())];
    Arrays.setAll(byTile, tile -> (int) Math.exp(random.nextGaussian(MEAN_LOG, SD_LOG)));
    MadeUpSource source = new MadeUpSource(parameters, byTile);
    Holdback holdback = new Holdback(new byte[1], rules.holdback());
    long first = parameters.epochs().at(Drill.START_MILLIS);
    Judgement last =
        new Judgement(Completeness.everywhere(Completeness.State.UNKNOWN), SourceMemory.NONE);
    for (int age = 1; age <= EPOCHS; age++) {
      Shares shares = new Shares(age % EPOCHS_A_LAG == 0 ? 0.2 : 0, 0.005, 0.1, false);
      Patches patches = new Patches(grid, new SourceNoise(holdback, rules.k(), first + age));
      last = Judgement.of(last.memory(), source.facts(first + age, last.memory(), shares), patches);
    }
    return last.completeness();
  }
}
