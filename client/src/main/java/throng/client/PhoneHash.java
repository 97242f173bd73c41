package throng.client;

import com.google.common.base.CharMatcher;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import throng.net.tls.PhoneKey;

/**
 * The keyed hash by which a cluster's proxies know a phone, in any spelling of its name. Each
 * method takes a name in which {@link PhoneNames#problem} finds none.
 */
public final class PhoneHash {
  private static final int HEAP_PARTS = 8;

  final String country;
  private final HashFunction function;
  private final boolean firstRules;

  /** Under the first rules: by its {@link #listed} hash, the hash that a phone is sent by. */
  private final PhoneMap firstSent = new PhoneMap(HEAP_PARTS);

  /** The country may be empty. */
  public PhoneHash(byte[] key, String country) {
    ByteBuffer halves = ByteBuffer.wrap(key);
    function = Hashing.sipHash24(halves.getLong(), halves.getLong());
    firstRules = PhoneKey.spelling(key) == PhoneKey.FIRST_SPELLING;
    this.country = country;
  }

  /**
   * The hash that is sent. It goes by the rules that the key states. Where the first rules keep two
   * spellings apart, both get the hash of the one that came first. So a phone with one spelling
   * keeps the hash that earlier releases give it.
   */
  long of(String name) {
    String canonical = Spellings.canonical(name, country);
    long listed = hash(canonical);
    if (!firstRules) {
      return listed;
    }
    String first = PhoneNames.canonical(name, country);
    return firstSent.keepFirst(listed, first.equals(canonical) ? listed : hash(first));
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
   * Gives the hashes that a list holds for a name, beside the {@link #listed} one. A caller may
   * bring a hash from another process, whose {@link #alias} this one does not know.
   */
  void listedAliases(String name, long listed, LongConsumer aliases) {
    LongSet others = new LongArraySet();
    others.add(firstRules ? byFirstRules(name) : alias(name, listed));
    String number = firstRules ? Spellings.dialled(Spellings.bare(name)) : null;
    if (number != null) {
      // With no country, the canonical form may have lost its code.
      String digits =
          country.isEmpty()
              ? Dialling.current(
                  CharMatcher.is('0').trimLeadingFrom(Spellings.DIGIT.retainFrom(number)), "")
              : Spellings.canonical(name, country);
      Dialling.otherForms(digits, country).forEach(form -> others.add(byFirstRules(form)));
    }
    others.remove(listed);
    others.forEach(aliases);
  }

  /** The {@link #listed} hashes of a name's {@link NationalForms}. */
  long[] national(String name) {
    return hashes(country.isEmpty() ? NationalForms.of(name) : List.of());
  }

  /** Those of its {@link SignallingForms}. */
  long[] signalled(String name) {
    return hashes(SignallingForms.of(name, country));
  }

  private long[] hashes(List<String> forms) {
    long[] hashes = new long[forms.size()];
    Arrays.setAll(hashes, i -> hash(forms.get(i)));
    return hashes;
  }

  private long byFirstRules(String name) {
    return hash(PhoneNames.canonical(name, country));
  }

  private long hash(String canonical) {
    return function.hashString(canonical, StandardCharsets.UTF_8).asLong();
  }
}
