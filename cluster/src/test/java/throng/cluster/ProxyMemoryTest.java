package throng.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProxyMemoryTest {
  private static final long GB = 1L << 30;

  @ParameterizedTest
  @ValueSource(longs = {8, 16, 32, 125, 1024})
  void aProxyTakesMostOfItsMachineAndLeavesSome(long gigabytes) {
    long machine = gigabytes * GB;
    List<String> options = new ProxyMemory(machine, List.of("-Dthrong.x=-Xmx1g")).options();

    double heap = value(options, "MaxRAM") * value(options, "MaxRAMPercentage") / 100;
    double direct = value(options, "MaxDirectMemorySize");
    assertThat((heap + direct) / (double) machine).isBetween(0.8, 0.92);
    assertThat(direct).isGreaterThan(heap);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Xms12g", "-XX:MaxRAMPercentage=40"})
  void aHeapThatIsGivenHasNoMoreThanItsOwnSizeBesideIt(String option) {
    assertThat(new ProxyMemory(32 * GB, List.of(option)).options())
        .containsExactly("-XX:MaxRAMPercentage=50");
  }

  /** The JVM itself takes about 250 MB. */
  @ParameterizedTest
  @ValueSource(longs = {1024, 2048, 3072, 4096, 5120, 6144})
  void aFullHeapAndAFullAccountFitASmallMachine(long megabytes) {
    long machine = megabytes << 20;
    List<String> options = new ProxyMemory(machine, List.of()).options();

    double heap = value(options, "MaxRAM") * value(options, "MaxRAMPercentage") / 100;
    double account = value(options, "MaxDirectMemorySize") - heap / 5 - (256 << 20);
    assertThat((double) machine - heap - account).isBetween(330e6, 1.4e9);
  }

  /** Without that, a proxy of 192 MB whose account was full ran out of buffers. */
  @Test
  void aSmallHeapHasSlackBesideIt() {
    assertThat(new ProxyMemory(32 * GB, List.of("-Xmx20g", "-Xmx192m")).options())
        .contains("-XX:MaxDirectMemorySize=" + (448L << 20));
  }

  @Test
  void theOperatorMayGiveItAPartOfTheMachine() {
    assertThat(new ProxyMemory(125 * GB, List.of("-XX:MaxRAM=1g", "-XX:MaxRAM=32G")).options())
        .isEqualTo(new ProxyMemory(32 * GB, List.of()).options());
  }

  @Test
  void aLocalClustersProxiesShareTheMachine() {
    assertThat(5 * ProxyMemory.localShare(120 * GB, 5)).isEqualTo(90 * GB);
    assertThat(ProxyMemory.localShare(4 * GB, 5)).isEqualTo(2 * GB);
  }

  private static double value(List<String> options, String name) {
    String prefix = "-XX:" + name + "=";
    return options.stream()
        .filter(option -> option.startsWith(prefix))
        .mapToDouble(option -> Double.parseDouble(option.substring(prefix.length())))
        .sum();
  }
}
