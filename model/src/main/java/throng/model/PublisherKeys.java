package throng.model;

import java.security.PublicKey;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The key that verifies what the proxies sign, and those that rotations have replaced. A retired
 * key may be a thief's, so gateways believe only the current one. After a rotation, the proxies
 * sign the newest manifest and catalog again, and the chain then vouches for all earlier epochs.
 *
 * @param retired from the oldest
 */
public record PublisherKeys(PublicKey current, List<Retired> retired) {
  /**
   * A replaced key, with the last epoch and the last version of the catalog that it can have
   * signed.
   */
  public record Retired(PublicKey key, long lastEpoch, long lastCatalog) {
    private boolean accepts(Signed signed) {
      byte[] content = signed.content();
      // Manifests and notices both begin with their epoch.
      try {
        return signed.verify(key)
            && (Catalog.FORMAT.isKindOf(content)
                ? Catalog.decode(content).version() <= lastCatalog
                : Format.peek(content).signed() <= lastEpoch);
      } catch (FormatException forged) {
        return false;
      }
    }
  }

  public PublisherKeys {
    retired = List.copyOf(retired);
  }

  /** The key that the cluster was created with, by which a backup names it. */
  public PublicKey first() {
    return retired.isEmpty() ? current : retired.get(0).key;
  }

  /** Whether the current key signed this, or a retired one and it is no newer than that. */
  public boolean accepts(Signed signed) {
    return signed.verify(current) || retired.stream().anyMatch(old -> old.accepts(signed));
  }

  /** Whether a retired key signed this, at any time. */
  public boolean isRetired(Signed signed) {
    return retired.stream().anyMatch(old -> signed.verify(old.key));
  }

  /** The content, if a retired key signed it and it can be read. It may be a thief's. */
  public <T> Optional<T> readRetired(@Nullable Signed signed, Function<byte[], T> decoder) {
    try {
      return Optional.ofNullable(signed).filter(this::isRetired).map(Signed::content).map(decoder);
    } catch (FormatException forged) {
      return Optional.empty();
    }
  }

  /** Whether any of the keys signed this. It tells whose a folder is, and vouches for nothing. */
  public boolean isOwn(Signed signed) {
    return signed.verify(current) || isRetired(signed);
  }
}
