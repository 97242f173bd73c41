package throng.gateway.watch;

import java.util.Map;
import throng.gateway.answer.Alert;

/**
 * What a client holds of each watched item, and so what is news to it.
 *
 * @param notCalm by {@link Alerts.Found#key}
 */
record ClientStates(Kind kind, Map<ItemKey, Alert.States> notCalm, Recent recent) {
  /** A client that has been told nothing, and takes every item to be calm. */
  static final ClientStates NEW = new ClientStates(Kind.NEW, Map.of(), Recent.NONE);

  /** A client that may hold anything. */
  static final ClientStates UNKNOWN = new ClientStates(Kind.UNKNOWN, Map.of(), Recent.NONE);

  private static final int BYTES_PER_STATE = 72;

  enum Kind {
    NEW,
    KNOWN,
    UNKNOWN
  }

  static ClientStates of(Map<ItemKey, Alert.States> notCalm, Recent recent) {
    return new ClientStates(Kind.KNOWN, notCalm, recent);
  }

  /** All that the next event depends on. */
  ClientStates withoutReadings() {
    return new ClientStates(kind, notCalm, Recent.NONE);
  }

  int heapBytes() {
    return BYTES_PER_STATE * (notCalm.size() + recent.items()) + Integer.BYTES * recent.readings();
  }

  /** The items that it holds anything of. */
  int items() {
    return Math.max(notCalm.size(), recent.present().byKey().size());
  }

  boolean lacks(Alerts.Found found) {
    boolean differs =
        !found.alert().states().equals(notCalm.getOrDefault(found.key(), Alert.States.CALM));
    return switch (kind) {
      case NEW -> differs && !found.alert().ended();
      case KNOWN -> differs;
      case UNKNOWN -> true;
    };
  }
}
