package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Epochs;

class FlowsAtMidnightTest extends StubbedCluster {
  @Test
  void flowsBeginAtTheNextMidnight() throws IOException {
    turnOnAt2335(ZoneId.of("Asia/Dhaka"));
  }

  @Test
  @ExpectedToFail("ops-71: in a half-hour zone, flows that are turned on late miss a midnight")
  void alsoInAHalfHourZone() throws IOException {
    turnOnAt2335(ZoneId.of("Asia/Kolkata"));
  }

  private void turnOnAt2335(ZoneId zone) throws IOException {
    run("proxy-1", "proxy-2", "proxy-3", "gateway-1", "gateway-2");
    run("storage-1", "storage-2", "storage-3", "storage-4");
    firstFreeSlot = slot("2027-01-03T12:00", zone);
    new ParameterAdmin(cluster.admin()).setTimeZone(zone);
    firstFreeSlot = slot("2027-01-05T23:35", zone);

    assertThat(FlowAdmin.holdsFrom(new FlowAdmin(cluster.admin()).turn(true)))
        .isEqualTo(slot("2027-01-06T00:00", zone));
  }

  private static long slot(String time, ZoneId zone) {
    return LocalDateTime.parse(time).atZone(zone).toInstant().toEpochMilli() / Epochs.SLOT_MILLIS;
  }
}
