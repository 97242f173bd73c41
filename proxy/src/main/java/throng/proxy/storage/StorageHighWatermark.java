package throng.proxy.storage;

import java.security.PublicKey;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.Signed;
import throng.protocol.Notice;
import throng.protocol.PublishProtocol.Tip;

/**
 * The newest that one storage server has shown a proxy. Storage is not trusted, so only what
 * proxies signed is believed.
 *
 * @param lostCatalog it has none, but knows that there was a later one than the first
 * @param noticed the epoch of the newest {@link Notice}, or {@link Epochs#NONE}
 */
public record StorageHighWatermark(
    Optional<Manifest> manifest, Optional<Catalog> catalog, boolean lostCatalog, long noticed) {
  public static StorageHighWatermark in(Tip tip, PublicKey key) {
    return new StorageHighWatermark(
        genuine(tip.manifest(), key, Manifest::decode),
        genuine(tip.catalog(), key, Catalog::decode),
        tip.catalog() != null && tip.catalog().content().length == 0,
        genuine(tip.notice(), key, Notice::decode).map(Notice::epoch).orElse(Epochs.NONE));
  }

  public StorageHighWatermark with(Optional<Catalog> other) {
    return new StorageHighWatermark(manifest, other, lostCatalog, noticed);
  }

  /** The manifest's epoch, or {@link Epochs#NONE}. */
  public long newest() {
    return manifest.map(Manifest::epoch).orElse(Epochs.NONE);
  }

  private static <T> Optional<T> genuine(
      @Nullable Signed signed, PublicKey key, Function<byte[], T> decoder) {
    try {
      return Optional.ofNullable(signed)
          .filter(each -> each.verify(key))
          .map(each -> decoder.apply(each.content()));
    } catch (FormatException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      // One key signs all three, so a server could pass off one as another.
      return Optional.empty();
    }
  }
}
