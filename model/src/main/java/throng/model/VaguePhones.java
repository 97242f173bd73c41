package throng.model;

/**
 * The phones of an epoch whose reports leave something out, in the whole service area. In a
 * manifest each of the two is less a {@link #HOLDBACK} and plus its mean, or 0 if under k were
 * left.
 *
 * @param phones all that the epoch counts, which its stored weights also add up to
 * @param withoutPosition those that are only in the rest object
 * @param withoutVelocity those that have a position, and count as still because their velocity is
 *     unknown
 */
public record VaguePhones(int phones, int withoutPosition, int withoutVelocity) {
  public static final VaguePhones NONE = new VaguePhones(0, 0, 0);

  /** Twice a still pool's, so that each count shows a quarter as much of a stay as one pool. */
  public static final HoldbackSpec HOLDBACK = HoldbackSpec.STILL.scaled(2);

  /**
   * Those that an epoch states, with no more phones lacking a position than its rest object has.
   */
  public static VaguePhones of(EpochTotals totals) {
    VaguePhones stated = totals.parts().get(ManifestPart.VAGUE_PHONES).orElse(NONE);
    int unplaced = Math.min(stated.withoutPosition, totals.restWeight());
    return new VaguePhones(stated.phones, unplaced, stated.withoutVelocity);
  }

  public VaguePhones plus(VaguePhones other) {
    return new VaguePhones(
        phones + other.phones,
        withoutPosition + other.withoutPosition,
        withoutVelocity + other.withoutVelocity);
  }

  /** The share of the phones that have a position. It is never 0. */
  public double placedShare() {
    return withoutPosition == 0 ? 1 : (double) placed() / Math.max(1, phones);
  }

  /**
   * The highest share of those that have no velocity, outside the {@link NoVelocityPatches}: twice
   * the overall one.
   */
  public double mostWithoutVelocity() {
    return Math.min(1, 2.0 * withoutVelocity / placed());
  }

  /** The phones that have a position, and at least one. */
  public int placed() {
    return Math.max(1, phones - withoutPosition);
  }

  void write(Output out) {
    out.unsigned(phones).unsigned(withoutPosition).unsigned(withoutVelocity);
  }

  static VaguePhones read(Input in) {
    return new VaguePhones(in.count(), in.count(), in.count());
  }
}
