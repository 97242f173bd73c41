package throng.client;

import throng.client.ids.InvalidIdException;
import throng.client.ids.PhoneHash;
import throng.model.IdKind;
import throng.net.Settings;

/** Keeps a feed's {@link PhoneHash} to the kind of id that the newest catalog states. */
final class FeedIds {
  private final byte[] phoneKey;
  private final String country;
  private long catalog;
  private volatile PhoneHash hash;

  FeedIds(byte[] phoneKey, Settings settings) {
    this.phoneKey = phoneKey.clone();
    country = settings.parameters().country();
    hash = new PhoneHash(phoneKey, country, IdKind.of(settings.parameters(), settings.catalog()));
  }

  /** Any thread may ask. */
  PhoneHash hash() {
    return hash;
  }

  long phoneOrNone(String id) {
    try {
      return hash.of(id);
    } catch (InvalidIdException e) {
      return Feed.NO_PHONE;
    }
  }

  /** Takes the kind in a version of the catalog, on the feed's loop. */
  void follow(long version, IdKind kind) {
    if (version >= catalog) {
      catalog = version;
      use(kind);
    }
  }

  void use(IdKind kind) {
    if (kind.isStated() && !kind.equals(hash.kind())) {
      hash = new PhoneHash(phoneKey, country, kind);
    }
  }
}
