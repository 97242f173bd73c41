package throng.proxy.places;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** Some {@link Visits} with their watched phones, which a phone table would otherwise keep. */
record Watched(Visits visits, Map<Long, long[]> phones) {
  static final Watched NONE = new Watched(Visits.NONE, Map.of());

  Step step(long epoch, PlaceIndex index, long carryMillis) {
    return step(epoch, index, carryMillis, phone -> false);
  }

  Step step(long epoch, PlaceIndex index, long carryMillis, LongPredicate shed) {
    Visits.Step step = visits.step(epoch, index, carryMillis);
    step.startCounting();
    return new Step(step, shed, new HashMap<>(phones), new HashMap<>());
  }

  PlaceTally tally() {
    return visits.tally();
  }

  Watched afresh() {
    return new Watched(visits.afresh(), phones);
  }

  long visitorBytes() {
    return visits.visitorBytes();
  }

  record Step(
      Visits.Step step, LongPredicate shed, Map<Long, long[]> unseen, Map<Long, long[]> next) {
    void see(long phone, int longitude, int latitude, boolean moving, boolean fresh) {
      long[] before = unseen.remove(phone);
      boolean near = step.isNear(longitude, latitude);
      if (before != null || near) {
        long[] words =
            before == null ? new long[] {WatchedPhone.unwatched(phone), 0, 0, 0} : before.clone();
        step.see(words, 0, longitude, latitude, moving, fresh, near);
        next.put(phone, words);
      }
    }

    void noteFault() {
      step.noteFault();
    }

    Watched finish() {
      unseen.forEach(
          (phone, before) -> {
            long[] words = before.clone();
            step.miss(words, 0, shed.test(phone), false);
            next.put(phone, words);
          });
      next.values().removeIf(words -> WatchedPhone.watched(words[0]) == 0);
      return new Watched(step.finish(), next);
    }
  }
}
