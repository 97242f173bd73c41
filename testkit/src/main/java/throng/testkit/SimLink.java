package throng.testkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * One direction between two machines. As with TCP, each connection's messages arrive in order, and
 * wait while it is cut. On healing, either they all go on, or the connection is found broken: then
 * their calls fail, and a few arrive late all the same.
 */
final class SimLink {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int FRAME_BYTES = 40;
  private static final int USUAL_MICROS = 1_500;
  private static final int SLOW_MICROS = 25_000;
  private static final int SLOW_ONE_IN = 50;
  private static final int STRAGGLER_MICROS = 2_000_000;
  private static final int STRAGGLER_ONE_IN = 4;

  /** Each end opens two connections: one for control calls, and one for the rest. */
  record Connection(boolean control, boolean replies) {}

  private record Message(Connection connection, int bytes, Runnable arrive, Runnable lose) {}

  private final EventQueue events;
  private final RandomGenerator random;
  private final List<Message> held = new ArrayList<>();
  private final Map<Boolean, Long> lastArrivalMicros = new HashMap<>();
  private final Map<Connection, Long> sentMicros = new HashMap<>();
  private long bytesPerSecond;
  private boolean cut;
  private long delayMicros;

  SimLink(EventQueue events, RandomGenerator random) {
    this.events = events;
    this.random = random;
  }

  void send(Connection connection, int bytes, Runnable arrive, Runnable lose) {
    if (cut) {
      held.add(new Message(connection, bytes, arrive, lose));
      return;
    }
    int latency = 1 + random.nextInt(random.nextInt(SLOW_ONE_IN) == 0 ? SLOW_MICROS : USUAL_MICROS);
    long now = events.nowMicros();
    long arrivalMicros =
        lastArrivalMicros.merge(connection.control, now + latency + delayMicros, Math::max);
    long sent = Math.max(now, sentMicros.getOrDefault(connection, now));
    sent += bytesPerSecond == 0 ? 0 : (bytes + FRAME_BYTES) * MICROS_PER_SECOND / bytesPerSecond;
    sentMicros.put(connection, sent);
    events.after(arrivalMicros - now + sent - now, arrive);
  }

  /** Limits each connection, or none if it is 0. */
  void throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  void delay(long micros) {
    delayMicros = micros;
  }

  void cut() {
    cut = true;
  }

  void heal() {
    cut = false;
    boolean survived = held.isEmpty() || random.nextBoolean();
    for (Message message : held) {
      if (survived) {
        send(message.connection, message.bytes, message.arrive, message.lose);
      } else {
        message.lose.run();
        if (random.nextInt(STRAGGLER_ONE_IN) == 0) {
          events.after(random.nextInt(STRAGGLER_MICROS), message.arrive);
        }
      }
    }
    held.clear();
  }
}
