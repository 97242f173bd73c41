package throng.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Role;

class CpuSetTest {
  @ParameterizedTest
  @CsvSource({"0-7, 0-5", "'0,2,8-12,20', '0,2,8-11'", "0-6, 0-6", "3, 3"})
  void gatewaysHaveTwoOfEightCpusToThemselves(String all, String ofOthers) {
    CpuSet cpus = CpuSet.inStatus("Cpus_allowed:\tff\nCpus_allowed_list:\t" + all + "\n");

    assertThat(cpus.forRole(Role.GATEWAY)).isEqualTo(CpuSet.parse(all));
    assertThat(cpus.forRole(Role.PROXY)).isEqualTo(CpuSet.parse(ofOthers));
    assertThat(cpus.forRole(Role.STORAGE)).isEqualTo(CpuSet.parse(ofOthers));
  }

  @Test
  void itIsWrittenAsAList() {
    assertThat(CpuSet.parse("0-4").without(CpuSet.parse("1,3"))).hasToString("0,2,4");
  }
}
