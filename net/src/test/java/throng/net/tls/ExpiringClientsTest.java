package throng.net.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import throng.model.Role;

class ExpiringClientsTest {
  private static final Instant NOW = Instant.parse("2027-01-05T17:00:00Z");
  private static final Identity OLD = new Identity("edge", Role.FEED, NOW.plus(Duration.ofDays(1)));
  private static final Identity RENEWED =
      new Identity("edge", Role.FEED, NOW.plus(Duration.ofDays(700)));

  private final ExpiringClients clients = new ExpiringClients();

  @Test
  void aRenewalEndsTheWarningUnlessAnotherMachineStillHasTheOldFile() {
    clients.called(OLD, NOW);
    clients.connected(RENEWED);
    clients.called(RENEWED, NOW);
    assertThat(clients.at(NOW)).isEmpty();

    clients.called(OLD, NOW);
    clients.called(RENEWED, NOW);
    assertThat(clients.at(NOW)).containsExactly(OLD);
  }

  @Test
  void aClientThatStoppedIsForgottenButNotOneThatItsExpiryCutOff() {
    clients.called(OLD, NOW);
    assertThat(clients.at(NOW.plus(Duration.ofHours(1)))).isEmpty();

    clients.called(OLD, OLD.expiry().minusSeconds(5));
    assertThat(clients.at(NOW.plus(Duration.ofDays(3)))).containsExactly(OLD);
  }
}
