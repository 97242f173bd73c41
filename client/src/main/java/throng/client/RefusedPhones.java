package throng.client;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import throng.client.wire.Account;

/**
 * The phones whose last report was refused as late or future, by tile. Rows alone don't say how
 * many those are, since an idle phone sends few.
 */
public final class RefusedPhones {
  private final int maxPhones;

  /** The oldest first. */
  private final Map<Long, Refusal> phones = new LinkedHashMap<>();

  private final Multiset<Middle> tiles = LinkedHashMultiset.create();

  /** Spares a healthy feed's reports the lock. */
  private volatile boolean any;

  /** Of a tile. */
  private record Middle(int latitude, int longitude) {}

  private record Refusal(Middle tile, long millis) {}

  /** Beyond so many, it forgets the oldest. */
  public RefusedPhones(int maxPhones) {
    this.maxPhones = maxPhones;
  }

  /** Has a feed go on from what earlier ones saw, as the requests of one JSON client do. */
  public void lendTo(Feed feed) {
    feed.parts().share(this);
  }

  synchronized void refused(long phone, long millis, int latitude, int longitude) {
    forget(phone);
    Middle tile = new Middle(latitude, longitude);
    phones.put(phone, new Refusal(tile, millis));
    tiles.add(tile);
    forgetBefore(Long.MIN_VALUE);
  }

  void forget(long phone) {
    if (any) {
      synchronized (this) {
        Refusal last = phones.remove(phone);
        if (last != null) {
          tiles.remove(last.tile);
        }
      }
    }
  }

  /** Those that were refused from some time on. Earlier ones are forgotten. */
  synchronized List<Account.Crowd> since(long millis) {
    forgetBefore(millis);
    return tiles.entrySet().stream()
        .limit(Account.MAX_TILES)
        .map(
            each ->
                new Account.Crowd(
                    each.getElement().latitude, each.getElement().longitude, each.getCount()))
        .toList();
  }

  private void forgetBefore(long millis) {
    for (Iterator<Refusal> all = phones.values().iterator(); all.hasNext(); ) {
      Refusal oldest = all.next();
      if (oldest.millis >= millis && phones.size() <= maxPhones) {
        break;
      }
      tiles.remove(oldest.tile);
      all.remove();
    }
    any = !phones.isEmpty();
  }
}
