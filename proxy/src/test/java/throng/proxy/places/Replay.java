package throng.proxy.places;

import java.util.TreeSet;
import throng.model.Place;

/** One phone at one place, with three epochs to a slot. */
final class Replay {
  final Place place;
  final TreeSet<Long> lastEpochs = new TreeSet<>();
  boolean inside;
  boolean counted;

  /** In 48ths of an entry. */
  long ration = 6 * 48;

  long slot;

  Replay(Place place) {
    this.place = place;
  }

  void see(long epoch, boolean now) {
    ration = Math.min(6 * 48, ration + epoch / 3 - slot);
    boolean again = !counted && slot != epoch / 3;
    slot = epoch / 3;
    if (now && (!inside || again)) {
      counted = ration >= 48;
      ration -= counted ? 48 : 0;
    } else if (now && counted) {
      lastEpochs.pollLast();
    }
    if (now && counted) {
      lastEpochs.add(epoch);
    }
    inside = now;
  }
}
