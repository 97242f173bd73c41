package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;

/**
 * Fails when an upgrade of Ratis changes the private methods that {@link ListenerPromotionFix}
 * calls.
 */
class ListenerPromotionFixTest {
  @Test
  void ratisStillHasTheMethodsThatStopAListenersTimer() throws ReflectiveOperationException {
    Class<?> division = Class.forName("org.apache.ratis.server.impl.RaftServerImpl");
    Method getRole = division.getDeclaredMethod(ListenerPromotionFix.GET_ROLE);
    Method stop = getRole.getReturnType().getDeclaredMethod(ListenerPromotionFix.STOP_FOLLOWING);

    assertThat(division).isAssignableTo(RaftServer.Division.class);
    // It must not wait for the timer, which takes the monitor that its caller holds.
    assertThat(stop.getReturnType()).isEqualTo(CompletableFuture.class);
  }
}
