package throng.bench.phones;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.bench.phones.PhoneDriverMain.Orders;
import throng.city.City;
import throng.city.NetworkPlan;
import throng.city.Scenario;
import throng.model.Json;

class PhoneDriverMainTest {
  @ParameterizedTest
  @EnumSource
  void aMoverReadsItsOrdersForEveryCity(City city) throws IOException {
    for (Scenario scenario : Scenario.values()) {
      for (NetworkPlan plan : NetworkPlan.values()) {
        Orders orders =
            new Orders(new SimulationSpec(city, scenario, 7, 100, 0, 60, false, plan), 1, 2, true);
        assertThat(Orders.read(Json.MAPPER.writeValueAsString(orders))).isEqualTo(orders);
      }
    }
  }
}
