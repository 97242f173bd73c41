package throng.model;

/**
 * Names one manifest. Each manifest holds the digest of the one before and of its blocks, so this
 * also names one cluster's whole history up to that epoch.
 */
public record ManifestId(long epoch, Digest digest) {
  /** What a cluster's first manifest follows. */
  public static final ManifestId NONE = new ManifestId(Epochs.NONE, Digest.NONE);

  public static ManifestId read(Input in) {
    return new ManifestId(in.signed(), Digest.read(in));
  }

  public void write(Output out) {
    digest.write(out.signed(epoch));
  }
}
