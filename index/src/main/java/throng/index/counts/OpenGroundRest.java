package throng.index.counts;

import com.google.common.primitives.Ints;
import java.util.Optional;
import throng.index.geometry.ReferenceFrame;
import throng.model.EpochTotals;
import throng.model.HoldbackSpec;
import throng.model.ManifestPart;
import throng.model.Rules;
import throng.model.VaguePhones;

/**
 * The part of an epoch's rest object that areas share. Where ground is excluded, nothing here
 * depends on the object's weight, which would carry an excluded crowd into every answer.
 */
public final class OpenGroundRest {
  private OpenGroundRest() {}

  /** Its phones: exactly if no ground is excluded, and otherwise about. */
  public static int weight(EpochTotals.V2 totals) {
    Optional<Integer> inBlank = totals.parts().get(ManifestPart.IN_BLANK_TILES);
    if (inBlank.isEmpty()) {
      return totals.restWeight();
    }
    int leftOvers = (int) (leftOver(totals.rules()) * totals.releasingTiles());
    return inBlank.get() + leftOvers + VaguePhones.of(totals).withoutPosition();
  }

  /** The mean of what a still pool that releases passes up. */
  public static double leftOver(Rules rules) {
    return HoldbackSpec.STILL.scaled(rules.holdback()).mean() + (rules.k() - 1) / 2.0;
  }

  /** The most that some tiles left to it, so many of which are blank. */
  static int leftBy(ReferenceFrame frame, EpochTotals totals, int tiles, int blank) {
    long each = frame.mostLeftOver();
    // A stated number hides as many as two tiles leave, at most.
    long withheld =
        totals
            .parts()
            .get(ManifestPart.POSITION_DOUBT)
            .map(doubt -> doubt.mostWithheld() + each)
            .orElse(0L);
    long most = each * tiles + withheld * blank;
    Optional<Integer> inBlank = totals.parts().get(ManifestPart.IN_BLANK_TILES);
    if (inBlank.isPresent() && totals instanceof EpochTotals.V2 stated) {
      // A group may have been taken back.
      long all = inBlank.get() + each * (stated.releasingTiles() + 2);
      return Ints.saturatedCast(frame.k() + Math.min(all, most));
    }
    int weight = totals.restWeight();
    // A light one may have taken a whole group back.
    return weight < 2L * frame.k() ? weight : (int) Math.min(weight, most);
  }
}
