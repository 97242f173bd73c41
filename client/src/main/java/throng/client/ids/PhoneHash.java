package throng.client.ids;

import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import throng.model.IdKind;
import throng.net.tls.PhoneKey;

/**
 * The keyed hash by which a cluster's proxies know a phone. Any thread may use it.
 *
 * <p>A phone with two hashes would be two of a group's k users. So the phone key alone fixes the
 * hash of each spelling, and neither an upgrade nor a statement of the cluster's kind changes one.
 * A kind that the key was not made for only refuses more: what is not of that kind, and a spelling
 * that the key hashes apart from its id's plain one.
 */
public final class PhoneHash {
  private final SipHash function;
  private final IdKind kind;
  private final IdParser stated;
  private final IdParser ofKey;
  private final IdKind keysKind;

  /** Whether every spelling of an id of the stated kind has the same hash. */
  private final boolean agreed;

  /** The country is that of the cluster's parameters, and may be empty. */
  public PhoneHash(byte[] key, String country, IdKind ids) {
    ByteBuffer halves = ByteBuffer.wrap(key);
    function = new SipHash(halves.getLong(), halves.getLong());
    keysKind = PhoneKey.kind(key);
    kind = ids.isStated() ? ids : keysKind;
    IdParser parser = IdParser.of(kind);
    agreed = keysKind.equals(kind.withoutPattern());
    if (keysKind.isStated()) {
      ofKey = agreed ? parser : IdParser.of(keysKind);
    } else {
      ofKey = new PlainIds(country, PhoneKey.spelling(key) == PhoneKey.FIRST_SPELLING);
    }
    stated = parser;
  }

  /** Throws an {@link IllegalArgumentException} if no id could be of a kind. */
  public static void check(IdKind kind) {
    IdParser.of(kind);
  }

  public IdKind kind() {
    return kind;
  }

  /** The hash of a report's id. Throws an {@link InvalidIdException} if it is none. */
  public long of(String id) {
    int start = agreed ? ofKey.startOfName(id) : -1;
    return start < 0 ? inFull(id) : function.of(id, start);
  }

  long inFull(String id) {
    String text = IdText.clean(id);
    if (agreed) {
      return hash(ofKey.name(text));
    }
    String plain = stated.plain(text);
    String name = nameByKey(text);
    if (!plain.equals(text) && !nameByKey(plain).equals(name)) {
      throw new InvalidIdException(
          "is in a spelling that would be a second phone under this cluster's phone key; if all"
              + " reports use it, set ids=text with an id-pattern for it, or run 'throng cert rotate'");
    }
    return hash(name);
  }

  /** As {@link #of}, for a line of an opt-out list. That is never sent, so any spelling will do. */
  public long listed(String id) {
    return agreed ? of(id) : hash(nameByKey(stated.plain(IdText.clean(id))));
  }

  /**
   * Gives each hash that a list's line may mean. A key that was not made for the kind can have two
   * for digits that are both a roamer's number and one of this country.
   */
  public void listed(String id, LongConsumer hashes) {
    long own = listed(id);
    hashes.accept(own);
    String other = agreed ? null : stated.otherReading(IdText.clean(id));
    if (other != null && listed(other) != own) {
      hashes.accept(listed(other));
    }
  }

  private String nameByKey(String text) {
    try {
      return ofKey.name(text);
    } catch (InvalidIdException e) {
      throw keysKind.isStated()
          ? new InvalidIdException(
              "is not of the kind that the phone key was made for, %s; run 'throng cert rotate'"
                  .formatted(keysKind))
          : e;
    }
  }

  private long hash(String name) {
    return function.of(name);
  }
}
