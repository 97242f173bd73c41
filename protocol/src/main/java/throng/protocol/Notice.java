package throng.protocol;

import throng.model.Format;
import throng.model.Output;

/**
 * The proxies' word that every epoch up to this one is decided. Most storage servers have it before
 * any has a byte of those epochs, so even a ledger that has lost them can't cloak them again.
 *
 * @param prepares whether no manifest of those epochs leaves before most servers have it {@link
 *     Prepared}
 */
public record Notice(long epoch, boolean prepares) {
  /** Only the version tells the two kinds apart. */
  private static final Format FORMAT = new Format("notice", "THNO", 1, 2);

  public Notice(long epoch) {
    this(epoch, false);
  }

  public byte[] encode() {
    return FORMAT.wrap(new Output().signed(epoch).toByteArray(), prepares ? 2 : 1);
  }

  public static Notice decode(byte[] bytes) {
    return FORMAT.readVersioned(bytes, (in, version) -> new Notice(in.signed(), version == 2));
  }
}
