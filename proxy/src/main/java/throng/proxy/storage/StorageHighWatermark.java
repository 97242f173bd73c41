package throng.proxy.storage;

import com.google.common.collect.Comparators;
import java.security.PublicKey;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.Signed;
import throng.protocol.Notice;
import throng.protocol.PublishProtocol.Tip;

/**
 * The newest of all that storage has shown a proxy. Storage is not trusted, so only what proxies
 * signed is believed.
 *
 * @param noticed the epoch of the newest {@link Notice}, or {@link Epochs#NONE}
 */
public record StorageHighWatermark(
    Optional<Manifest> manifest, Optional<Catalog> catalog, long noticed) {
  public static final StorageHighWatermark NOTHING =
      new StorageHighWatermark(Optional.empty(), Optional.empty(), Epochs.NONE);

  public static StorageHighWatermark in(Tip tip, PublicKey key) {
    return new StorageHighWatermark(
        genuine(tip.manifest(), key, Manifest::decode),
        genuine(tip.catalog(), key, Catalog::decode),
        genuine(tip.notice(), key, Notice::decode).map(Notice::epoch).orElse(Epochs.NONE));
  }

  public StorageHighWatermark or(StorageHighWatermark other) {
    return new StorageHighWatermark(
        newer(manifest, other.manifest, Manifest::epoch),
        newer(catalog, other.catalog, Catalog::version),
        Math.max(noticed, other.noticed));
  }

  private static <T> Optional<T> newer(Optional<T> one, Optional<T> other, ToLongFunction<T> age) {
    return Comparators.max(one, other, Comparators.emptiesFirst(Comparator.comparingLong(age)));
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
