package throng.net.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import throng.model.IdKind;

/**
 * The layout of a phone key: a secret, the version of the rules by which ids are spelled before
 * they are hashed, and from the third version the kind of id. Other rules give some phones other
 * hashes, as another secret does, so they only change together.
 */
public final class PhoneKey {
  /** The rules of a key that is only a secret. */
  public static final int FIRST_SPELLING = 1;

  private static final int SECOND_SPELLING = 2;
  private static final int SPELLING_OF_A_KIND = 3;

  static final int SECRET_BYTES = 16;

  private PhoneKey() {}

  /** The key for a cluster of some version. */
  public static byte[] of(byte[] secret, int clusterVersion, IdKind ids) {
    if (clusterVersion >= IdKind.FIRST_VERSION && ids.isStated()) {
      byte[] kind = ids.withoutPattern().toString().getBytes(UTF_8);
      return Bytes.concat(secret, new byte[] {SPELLING_OF_A_KIND}, kind);
    }
    return Bytes.concat(secret, new byte[] {SECOND_SPELLING});
  }

  /** Throws an {@link IllegalArgumentException} if this release does not know the key's rules. */
  public static int spelling(byte[] key) {
    int spelling = key.length > SECRET_BYTES ? key[SECRET_BYTES] : FIRST_SPELLING;
    if (spelling > SPELLING_OF_A_KIND) {
      throw new IllegalArgumentException("the phone key is from a newer release; use that release");
    }
    return spelling;
  }

  /** The kind of id that the key was made for. */
  public static IdKind kind(byte[] key) {
    int start = SECRET_BYTES + 1;
    return spelling(key) == SPELLING_OF_A_KIND
        ? IdKind.parse(new String(key, start, key.length - start, UTF_8))
        : IdKind.UNSTATED;
  }
}
