package throng.protocol;

import throng.model.Format;
import throng.model.Manifest;
import throng.model.Output;

/**
 * A manifest whose blocks have their copies, and that is about to be published. No reader takes it
 * for final. A ledger that has lost the epoch finds it on any majority of the servers, or else
 * knows that the manifest never left.
 */
public record Prepared(Manifest manifest) {
  private static final Format FORMAT = new Format("prepared manifest", "THPM", 1);

  public byte[] encode() {
    return FORMAT.wrap(new Output().bytes(manifest.encode()).toByteArray());
  }

  public static Prepared decode(byte[] bytes) {
    return FORMAT.read(bytes, in -> new Prepared(Manifest.decode(in.bytes())));
  }
}
