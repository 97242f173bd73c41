package throng.client;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The keyed hash by which a cluster's proxies know a phone, in any spelling of its name. */
public final class PhoneHash {
  private final HashFunction function;
  private final String country;

  /** The country may be empty. */
  public PhoneHash(byte[] key, String country) {
    ByteBuffer halves = ByteBuffer.wrap(key);
    function = Hashing.sipHash24(halves.getLong(), halves.getLong());
    this.country = country;
  }

  /** Takes a name in which {@link PhoneNames#problem} finds none. */
  long of(String name) {
    return function
        .hashString(PhoneNames.canonical(name, country), StandardCharsets.UTF_8)
        .asLong();
  }
}
