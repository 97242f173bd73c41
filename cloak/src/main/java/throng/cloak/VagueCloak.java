package throng.cloak;

import throng.model.EpochTotals;
import throng.model.ManifestPart;
import throng.model.VaguePhones;

/** Holds back an epoch's exact counts of {@link VaguePhones}, and states them in its totals. */
public final class VagueCloak {
  private VagueCloak() {}

  /** Nothing is stated if both are blank, as they are when there are under k phones in all. */
  public static EpochTotals.V2 state(
      EpochTotals.V2 totals, VaguePhones exact, Holdback holdback, long epoch) {
    SmoothNoise noise = holdback.noise(Holdback.Stream.VAGUE_PHONES, VaguePhones.HOLDBACK, epoch);
    int k = totals.rules().k();
    int withoutPosition = shown(exact.withoutPosition() - noise.draw(0), k, noise);
    int withoutVelocity = shown(exact.withoutVelocity() - noise.draw(1), k, noise);
    return withoutPosition == 0 && withoutVelocity == 0
        ? totals
        : totals.with(
            ManifestPart.VAGUE_PHONES,
            new VaguePhones(exact.phones(), withoutPosition, withoutVelocity));
  }

  private static int shown(int left, int k, SmoothNoise noise) {
    return left < k ? 0 : left + (int) Math.round(noise.spec().mean());
  }
}
