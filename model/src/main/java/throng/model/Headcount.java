package throng.model;

/**
 * The weight of the newest epoch that was no gap, as if none had been shed. Each manifest carries
 * it, so that proxies that have lost their ledger can tell how many phones they have forgotten.
 * Storage could add it up for itself.
 */
public record Headcount(long epoch, long phones) {
  public static final Headcount NONE = new Headcount(Epochs.NONE, 0);

  void write(Output out) {
    out.signed(epoch).signed(phones);
  }

  static Headcount read(Input in) {
    return new Headcount(in.signed(), in.signed());
  }
}
