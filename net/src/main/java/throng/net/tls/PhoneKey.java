package throng.net.tls;

import com.google.common.primitives.Bytes;

/**
 * The layout of a phone key: a secret, and then the version of the rules by which names are spelled
 * before they are hashed. Other rules give some phones other hashes, as another secret does, so the
 * two only change together.
 */
public final class PhoneKey {
  /** The rules of a key that is only a secret. */
  public static final int FIRST_SPELLING = 1;

  public static final int NEWEST_SPELLING = 2;

  static final int SECRET_BYTES = 16;

  /** Before this version of the cluster, a proxy may run that knows only the first rules. */
  private static final int STATED_FROM = 6;

  private PhoneKey() {}

  /** The key for a cluster of some version. */
  public static byte[] of(byte[] secret, int clusterVersion) {
    return clusterVersion < STATED_FROM
        ? secret
        : Bytes.concat(secret, new byte[] {NEWEST_SPELLING});
  }

  /** Throws an {@link IllegalArgumentException} if this release does not know the key's rules. */
  public static int spelling(byte[] key) {
    int spelling = key.length > SECRET_BYTES ? key[SECRET_BYTES] : FIRST_SPELLING;
    if (spelling > NEWEST_SPELLING) {
      throw new IllegalArgumentException("the phone key is from a newer release; use that release");
    }
    return spelling;
  }
}
