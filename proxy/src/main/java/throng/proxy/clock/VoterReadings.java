package throng.proxy.clock;

import static throng.proxy.clock.ClusterClock.NO_TIME;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import throng.model.Quorum;

/**
 * Each proxy's last reading of one clock. The time is the latest moment that a majority of the
 * voters have reached, so one that runs ahead closes nothing, and one that lags holds nothing up.
 */
final class VoterReadings {
  private final String self;
  private final LongSupplier own;
  private final LongSupplier elapsed;
  private final Map<String, Long> offsets = new HashMap<>();
  private List<String> voters = List.of();

  /** Peers' readings run on with {@code elapsed}, so a dead voter's clock still counts. */
  VoterReadings(String self, LongSupplier own, LongSupplier elapsed) {
    this.self = self;
    this.own = own;
    this.elapsed = elapsed;
  }

  void voters(List<String> names) {
    voters = names;
  }

  void put(String proxy, long millis) {
    if (millis != NO_TIME) {
      offsets.put(proxy, millis - elapsed.getAsLong());
    }
  }

  void forget(String proxy) {
    offsets.remove(proxy);
  }

  void forgetAll() {
    offsets.clear();
  }

  /** A proxy's reading, or {@link ClusterClock#NO_TIME}. */
  long of(String proxy) {
    if (proxy.equals(self)) {
      return own.getAsLong();
    }
    Long offset = offsets.get(proxy);
    return offset == null ? NO_TIME : offset + elapsed.getAsLong();
  }

  /** The time, or {@link ClusterClock#NO_TIME} until a majority has been heard. */
  long majority() {
    return voters.isEmpty() ? NO_TIME : Quorum.highestReached(all());
  }

  /** As {@link #majority}, once no voter that is yet to be heard could move it far. */
  long settled(long toleranceMillis) {
    long time = majority();
    long[] heard = all().filter(each -> each != NO_TIME).toArray();
    long near =
        LongStream.of(heard).filter(each -> Math.abs(each - time) <= toleranceMillis).count();
    return heard.length == voters.size() || Quorum.reached(near, voters.size()) ? time : NO_TIME;
  }

  private LongStream all() {
    return voters.stream().mapToLong(this::of);
  }
}
