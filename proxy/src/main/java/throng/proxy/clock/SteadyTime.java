package throng.proxy.clock;

import static throng.proxy.clock.ClusterClock.NO_TIME;

import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.loop.StallDetector;
import throng.net.rpc.Empty;
import throng.protocol.AdminProtocol.Time;
import throng.protocol.PublishProtocol;
import throng.proxy.storage.StorageClient;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/**
 * Unix time that does not jump. Epochs that close stay closed, so one leap of the machines' clocks
 * would make every later report late.
 *
 * <p>Each proxy's own reading runs by elapsed time, and drifts toward what most voters' clocks say
 * if that is near. It starts from a running proxy's reading. If none runs, it starts from those
 * clocks, once most storage servers' agree. Only an operator makes it jump.
 *
 * <p>Elapsed time itself can leap, and a process can't tell that from a pause. So after either, it
 * knows no time until it has heard its peers again.
 */
final class SteadyTime {
  /** Clocks this close say the same. */
  private static final long AGREE_MILLIS = 2000;

  /** The longest step of the clocks that is followed, at one part in {@link #SLEW}. */
  private static final long MAX_STEP_MILLIS = 10_000;

  private static final int SLEW = 20;

  /** Storage's clocks only guard against a gross error, so they need not be well kept. */
  private static final long WITNESS_MILLIS = 300_000;

  private final Loop loop;
  private final StorageClient storage;
  private final VoterReadings steady;
  private final VoterReadings machines;
  private final ClockLead steadyLead;
  private final ClockLead machineLead;
  private final StallDetector stalls;

  /** By peer, for how long this proxy had stood still when it took that one's steady reading. */
  private final Map<String, Long> stalledWhenHeard = new HashMap<>();

  /** This proxy's reading, less the elapsed time. */
  private long offset = NO_TIME;

  private long tickedAt;
  private boolean asking;
  private String obstacle = "waiting for a majority of the proxies' clocks";

  SteadyTime(String self, Loop loop, StorageClient storage) {
    this.loop = loop;
    this.storage = storage;
    // A leap looks like a stall, and peers' readings must not leap with it.
    steady = new VoterReadings(self, this::ownMillis, loop::runningMillis);
    machines = new VoterReadings(self, loop::wallMillis, loop::elapsedMillis);
    steadyLead = new ClockLead(self, this::ownMillis, loop::elapsedMillis);
    machineLead = new ClockLead(self, loop::wallMillis, loop::elapsedMillis);
    stalls = new StallDetector(loop, AGREE_MILLIS);
    tickedAt = loop.elapsedMillis();
  }

  long nowMillis() {
    noticeStall();
    return steady.majority();
  }

  long ownMillis() {
    return offset == NO_TIME ? NO_TIME : offset + loop.elapsedMillis();
  }

  long skewMillis() {
    long now = nowMillis();
    return now == NO_TIME ? 0 : loop.wallMillis() - now;
  }

  /**
   * How far the time could move ahead if other voters' clocks joined this proxy's: at once to its
   * own reading, or by drifting to its machine's.
   */
  long leadMillis() {
    return Math.max(steadyLead.millis(), machineLead.millis());
  }

  Optional<String> obstacle() {
    return nowMillis() == NO_TIME ? Optional.of(obstacle) : Optional.empty();
  }

  void voters(List<String> names) {
    steady.voters(names);
    machines.voters(names);
    steadyLead.voters(names);
    machineLead.voters(names);
  }

  void timed(Heartbeat answer, long roundTripMillis) {
    steadyLead.put(answer.proxy(), answer.clockMillis(), roundTripMillis);
    machineLead.put(answer.proxy(), answer.machineMillis(), roundTripMillis);
    noticeStall();
    if (roundTripMillis < AGREE_MILLIS && answer.clockMillis() != NO_TIME) {
      // However slow the answer, the peer's clock has got so far, and at most a round trip further.
      long least = answer.clockMillis();
      long reading = Math.max(least, steady.of(answer.proxy()));
      putSteady(answer.proxy(), Math.min(reading, least + roundTripMillis));
    }
  }

  /** Takes the readings of a heartbeat that was not held up on its way. */
  void heard(Heartbeat heartbeat) {
    noticeStall();
    putSteady(heartbeat.proxy(), heartbeat.clockMillis());
    machines.put(heartbeat.proxy(), heartbeat.machineMillis());
    if (offset == NO_TIME && heartbeat.clockMillis() != NO_TIME) {
      set(heartbeat.clockMillis());
    }
  }

  void tick() {
    long limit = (loop.elapsedMillis() - tickedAt) / SLEW;
    tickedAt = loop.elapsedMillis();
    long clocks = clocks();
    if (clocks == NO_TIME) {
      return;
    }
    if (offset == NO_TIME) {
      askStorage(clocks - loop.elapsedMillis());
      return;
    }
    long error = clocks - ownMillis();
    long now = nowMillis();
    if (Math.abs(error) > 2 * AGREE_MILLIS
        && now != NO_TIME
        && Math.abs(clocks - now) <= AGREE_MILLIS) {
      // Only this proxy is out of step: its machine was suspended, or it missed the operator's
      // word.
      set(clocks);
    } else if (Math.abs(error) <= MAX_STEP_MILLIS) {
      offset += Longs.constrainToRange(error, -limit, limit);
    }
  }

  /** Takes the operator's word that most voters' clocks are right. */
  Time acceptClocks() {
    long clocks = clocks();
    if (clocks == NO_TIME) {
      throw new CallException(CallException.Code.UNAVAILABLE, "most proxies' clocks are unheard");
    }
    set(clocks);
    return new Time(clocks);
  }

  /** What most voters' machines say. */
  private long clocks() {
    noticeStall();
    return machines.settled(AGREE_MILLIS);
  }

  private void putSteady(String proxy, long millis) {
    if (millis != NO_TIME) {
      steady.put(proxy, millis);
      stalledWhenHeard.put(proxy, loop.stalledMillis());
    }
  }

  /** Nothing tells how far peers' readings have run on during a long stall, or many short ones. */
  private void noticeStall() {
    long stalled = loop.stalledMillis();
    stalledWhenHeard.forEach(
        (proxy, before) -> {
          if (stalled - before >= AGREE_MILLIS) {
            steady.forget(proxy);
          }
        });
    if (stalls.check()) {
      steady.forgetAll();
      machines.forgetAll();
    }
  }

  private void set(long millis) {
    offset = millis - loop.elapsedMillis();
  }

  private void askStorage(long proposed) {
    if (asking) {
      return;
    }
    asking = true;
    loop.when(
        storage.majority(
            server ->
                storage
                    .call(server, PublishProtocol.CLOCK, Empty.VALUE)
                    .thenAccept(time -> check(time.millis() - loop.elapsedMillis() - proposed))),
        agreed -> {
          asking = false;
          offset = offset == NO_TIME ? proposed : offset;
        },
        failure -> {
          asking = false;
          obstacle = "waiting for storage to confirm the time: " + failure.getMessage();
        });
  }

  private static void check(long differenceMillis) {
    if (Math.abs(differenceMillis) > WITNESS_MILLIS) {
      throw new CallException(
          CallException.Code.UNAVAILABLE,
          "its clock is %+d s off the proxies'; mend the clocks, or run 'throng clock accept' if the proxies' are right"
              .formatted(differenceMillis / 1000));
    }
  }
}
