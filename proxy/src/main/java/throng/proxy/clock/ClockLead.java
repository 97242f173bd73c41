package throng.proxy.clock;

import static throng.proxy.clock.ClusterClock.NO_TIME;

import java.util.List;
import java.util.function.LongSupplier;

/**
 * How far one of this proxy's clocks is surely ahead of most voters'. It takes each peer's reading
 * for as old as it can be, so neither a slow link nor a pause looks like a lead.
 */
final class ClockLead {
  private final LongSupplier own;
  private final VoterReadings latest;

  ClockLead(String self, LongSupplier own, LongSupplier elapsed) {
    this.own = own;
    latest = new VoterReadings(self, own, elapsed);
  }

  void voters(List<String> names) {
    latest.voters(names);
  }

  void put(String proxy, long millis, long roundTripMillis) {
    if (millis != NO_TIME) {
      latest.put(proxy, millis + roundTripMillis);
    }
  }

  /** The lead, or 0 if none is proved. */
  long millis() {
    long most = latest.settled(0);
    long mine = own.getAsLong();
    return most == NO_TIME || mine == NO_TIME ? 0 : Math.max(0, mine - most);
  }
}
