package throng.proxy.storage;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.PublisherKeys;
import throng.model.Signed;
import throng.protocol.Notice;
import throng.protocol.Prepared;
import throng.protocol.PublishProtocol.Tip;

/**
 * The newest that one storage server has shown a proxy. Storage is not trusted, so only what
 * proxies signed is believed.
 *
 * @param lostCatalog it has none, but knows that there was a later one than the first
 * @param noticed the epoch of the newest {@link Notice}, or {@link Epochs#NONE}
 * @param prepares whether that notice says so, and what was prepared is believed
 * @param prepared the last manifest that was about to be published
 * @param unproven what it has that is not believed
 */
public record StorageHighWatermark(
    Optional<Manifest> manifest,
    Optional<Catalog> catalog,
    boolean lostCatalog,
    long noticed,
    boolean prepares,
    Optional<Manifest> prepared,
    Unproven unproven) {

  /**
   * What a retired key signed, and so either the proxies or a thief. Any catalog's revocations are
   * taken over for good, so no such catalog is believed.
   *
   * @param epoch of a manifest that is later than the key's last, or {@link Epochs#NONE}
   */
  public record Unproven(Optional<Catalog> catalog, long epoch) {
    public static final Unproven NOTHING = new Unproven(Optional.empty(), Epochs.NONE);
  }

  public static StorageHighWatermark in(Tip tip, PublisherKeys keys) {

    Signed signed = tip.catalog();
    PublisherKeys current = new PublisherKeys(keys.current(), List.of());
    Optional<Catalog> catalog = genuine(signed, current, Catalog::decode);
    Optional<Notice> notice = genuine(tip.notice(), keys, Notice::decode);
    Optional<Prepared> prepared = genuine(tip.prepared(), current, Prepared::decode);
    Optional<Manifest> manifest = genuine(tip.manifest(), keys, Manifest::decode);
    return new StorageHighWatermark(
        manifest,
        catalog,
        signed != null && catalog.isEmpty() && (signed.content().length == 0 || keys.isOwn(signed)),
        notice.map(Notice::epoch).orElse(Epochs.NONE),
        notice.filter(Notice::prepares).isPresent()
            && (tip.prepared() == null || prepared.isPresent()),
        prepared.map(Prepared::manifest),
        new Unproven(
            keys.readRetired(signed, Catalog::decode),
            keys.readRetired(tip.manifest(), Manifest::decode)
                .filter(late -> manifest.isEmpty())
                .map(Manifest::epoch)
                .orElse(Epochs.NONE)));
  }

  public StorageHighWatermark with(Optional<Catalog> other) {
    return new StorageHighWatermark(
        manifest, other, lostCatalog, noticed, prepares, prepared, unproven);
  }

  /** The manifest's epoch, or {@link Epochs#NONE}. */
  public long newest() {
    return manifest.map(Manifest::epoch).orElse(Epochs.NONE);
  }

  private static <T> Optional<T> genuine(
      @Nullable Signed signed, PublisherKeys keys, Function<byte[], T> decoder) {
    try {
      return Optional.ofNullable(signed)
          .filter(keys::accepts)
          .map(each -> decoder.apply(each.content()));
    } catch (FormatException e) {
      if (!e.isCorrupt() && signed != null && signed.verify(keys.current())) {
        throw e;
      }
      // One key signs all three, so a server could pass off one as another.
      return Optional.empty();
    }
  }
}
