package throng.model;

/**
 * The stored and the missing phones of the newest epoch whose coverage was known, as if none had
 * been shed. Each manifest carries it, so that proxies that have lost their ledger can tell how
 * many phones they have forgotten. Storage could add it up for itself.
 */
public record Headcount(long epoch, long phones) {
  public static final Headcount NONE = new Headcount(Epochs.NONE, 0);

  /** The headcount after an epoch that stored so many. */
  public Headcount next(long later, long stored, EpochCoverage coverage) {
    long missing = coverage.districts().stream().mapToLong(EpochCoverage.District::missing).sum();
    return coverage.known()
        ? new Headcount(later, (stored + missing) * EpochCoverage.WHOLE / coverage.admitted())
        : this;
  }

  void write(Output out) {
    out.signed(epoch).signed(phones);
  }

  public static Headcount read(Input in) {
    return new Headcount(in.signed(), in.signed());
  }
}
