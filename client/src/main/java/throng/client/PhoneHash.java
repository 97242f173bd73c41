package throng.client;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import throng.net.tls.PhoneKey;

/**
 * The keyed hash by which a cluster's proxies know a phone, in any spelling of its name. Each
 * method takes a name in which {@link PhoneNames#problem} finds none.
 */
public final class PhoneHash {
  final String country;
  private final HashFunction function;
  private final boolean firstRules;

  /** The country may be empty. */
  public PhoneHash(byte[] key, String country) {
    ByteBuffer halves = ByteBuffer.wrap(key);
    function = Hashing.sipHash24(halves.getLong(), halves.getLong());
    firstRules = PhoneKey.spelling(key) == PhoneKey.FIRST_SPELLING;
    this.country = country;
  }

  /** The hash that is sent. It goes by the rules that the key states. */
  long of(String name) {
    return firstRules ? byFirstRules(name) : listed(name);
  }

  /** The hash in a list of opt-outs. No other process sees it, so it goes by the newest rules. */
  long listed(String name) {
    return hash(Spellings.canonical(name, country));
  }

  /** Another hash under which a list may have the phone; that of {@link #of} if there is none. */
  long alias(String name, long sent) {
    if (firstRules) {
      return listed(name);
    }
    return Spellings.decoded(name).equals(name) ? sent : byFirstRules(name);
  }

  /**
   * The other hash that a list holds for a name; that of {@link #listed} if there is none. A caller
   * may bring a hash from another feed, whose {@link #alias} this one does not know.
   */
  long listedAlias(String name, long listed) {
    return firstRules ? byFirstRules(name) : alias(name, listed);
  }

  /**
   * With no country, only a listed mobile number loses its country's code. This is the {@link
   * #listed} hash of any other number without its code, by which it still meets its opt-out.
   */
  OptionalLong national(String name) {
    return country.isEmpty()
        ? CountryCodes.national(Spellings.canonical(name, "")).stream()
            .mapToLong(this::listed)
            .findAny()
        : OptionalLong.empty();
  }

  private long byFirstRules(String name) {
    return hash(PhoneNames.canonical(name, country));
  }

  private long hash(String canonical) {
    return function.hashString(canonical, StandardCharsets.UTF_8).asLong();
  }
}
