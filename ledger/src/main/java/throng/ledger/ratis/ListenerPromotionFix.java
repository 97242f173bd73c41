package throng.ledger.ratis;

import java.lang.reflect.Method;
import org.apache.ratis.server.RaftServer;

/**
 * Keeps Ratis 3.3.0 from deadlocking when a listener becomes a voter. It then waits for the
 * listener's election timer to end, while it holds the monitor that the timer takes each time it
 * wakes. A listener starts no elections, so its timer is stopped beforehand; a voter gets a new
 * one.
 */
final class ListenerPromotionFix {
  static final String GET_ROLE = "getRole";
  static final String STOP_FOLLOWING = "shutdownFollowerState";

  private ListenerPromotionFix() {}

  static void stopTimer(RaftServer.Division division) {
    // Ratis changes a member's role under this monitor.
    synchronized (division) {
      if (division.getInfo().isListener()) {
        call(call(division, GET_ROLE), STOP_FOLLOWING);
      }
    }
  }

  private static Object call(Object target, String name) {
    try {
      Method method = target.getClass().getDeclaredMethod(name);
      method.setAccessible(true);
      return method.invoke(target);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of Ratis has no " + name, e);
    }
  }
}
