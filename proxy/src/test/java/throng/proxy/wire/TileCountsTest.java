package throng.proxy.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TileCountsTest {
  private final ObjectMapper cbor = new CBORMapper();
  private final TileCounts some =
      TileCounts.of(Map.of(TileCounts.NO_TILE, 7, 0, -3, 5, 300, Integer.MAX_VALUE, 1 << 30));

  @Test
  void theyTravelPacked() throws IOException {
    byte[] bytes = cbor.writeValueAsBytes(some);

    assertThat(cbor.readTree(bytes).isBinary()).isTrue();
    assertThat(cbor.readValue(bytes, TileCounts.class)).usingRecursiveComparison().isEqualTo(some);
  }

  @Test
  void butACloakersTravelAsTheReleaseBeforeReadsThem() throws IOException {
    PlotCounts counts = new PlotCounts(some, TileCounts.NONE);
    byte[] bytes = cbor.writeValueAsBytes(counts);

    assertThat(cbor.readTree(bytes).at("/byTile/counts/2").asInt()).isEqualTo(300);
    assertThat(cbor.readValue(bytes, PlotCounts.class))
        .usingRecursiveComparison()
        .isEqualTo(counts);
  }

  @Test
  void aTilesPlotsAreFoundInAnyCloakersCounts() {
    TileCounts one =
        TileCounts.of(Map.of(PlotCounts.plotKey(3, 0), 1, PlotCounts.plotKey(4, 4), 2));
    TileCounts other =
        TileCounts.of(Map.of(PlotCounts.cornerKey(4, 3), 5, PlotCounts.plotKey(5, 0), 9));

    assertThat(PlotCounts.within(List.of(one, other), 4))
        .containsExactly(0, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 5);
  }
}
