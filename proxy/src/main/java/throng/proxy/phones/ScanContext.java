package throng.proxy.phones;

import throng.model.Epochs;
import throng.proxy.catalog.Geography;
import throng.proxy.wire.ProxyProtocol.Terms;

/** All that an epoch's scan depends on, besides a shard's table and parcels. */
public record ScanContext(Terms terms, Epochs epochs, Geography geography, PastShares past) {
  /** With no earlier epoch that shed. */
  public ScanContext(Terms terms, Epochs epochs, Geography geography) {
    this(terms, epochs, geography, PastShares.NONE);
  }

  long epoch() {
    return terms.epoch();
  }
}
