package throng.proxy.holding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.proxy.wire.JournalProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

class JournalStoreTest {
  @ParameterizedTest
  @CsvSource({"false, false, true", "false, true, false", "true, true, true"})
  void aStandbyMayRestUnlessItsJournalsWouldTakeAShortLink(
      boolean sameHost, boolean linksAreShort, boolean mayRest) {
    World world =
        new World(
            1,
            Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL),
            new Catalog(1, List.of(), List.of(), List.of(), List.of()));
    SimMachine<?> tallier = world.client("a", Role.PROXY);
    String host = sameHost ? tallier.node().host() : "elsewhere";
    Node standby = new Node("b", Role.PROXY, host, 1003, "", true, false);
    new JournalStore(tallier.context(), () -> List.of(standby), () -> linksAreShort);

    boolean agreed =
        world.await(
            world
                .client("b", Role.PROXY)
                .network()
                .call(
                    tallier.node(),
                    JournalProtocol.REST,
                    new JournalProtocol.Rest("b", 7, List.of(0)),
                    1000)
                .handle((answer, failure) -> failure == null));

    assertThat(agreed).isEqualTo(mayRest);
  }
}
