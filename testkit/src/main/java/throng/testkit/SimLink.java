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
  private static final int USUAL_MICROS = 1_500;
  private static final int SLOW_MICROS = 25_000;
  private static final int SLOW_ONE_IN = 50;
  private static final int STRAGGLER_MICROS = 2_000_000;
  private static final int STRAGGLER_ONE_IN = 4;

  private record Message(boolean control, Runnable arrive, Runnable lose) {}

  private final EventQueue events;
  private final RandomGenerator random;
  private final List<Message> held = new ArrayList<>();
  private final Map<Boolean, Long> lastArrivalMicros = new HashMap<>();
  private boolean cut;
  private long delayMicros;

  SimLink(EventQueue events, RandomGenerator random) {
    this.events = events;
    this.random = random;
  }

  /** Control calls have a connection of their own. */
  void send(boolean control, Runnable arrive, Runnable lose) {
    if (cut) {
      held.add(new Message(control, arrive, lose));
      return;
    }
    int latency = 1 + random.nextInt(random.nextInt(SLOW_ONE_IN) == 0 ? SLOW_MICROS : USUAL_MICROS);
    long arrivalMicros =
        lastArrivalMicros.merge(control, events.nowMicros() + latency + delayMicros, Math::max);
    events.after(arrivalMicros - events.nowMicros(), arrive);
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
        send(message.control, message.arrive, message.lose);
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
