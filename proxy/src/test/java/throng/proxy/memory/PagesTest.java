package throng.proxy.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.proxy.memory.MemoryAccount.Use;

/** Pages go by address, so only their own checks keep a wrong index from other memory. */
class PagesTest {
  private final Pages pages = new Pages(new BufferPool(Runnable::run), Use.TABLES);

  @ParameterizedTest
  @ValueSource(ints = {128, 2048, 4096, 3 * 4096})
  void nothingOutsideTheirRoomIsReached(int longs) {
    pages.reserve(longs);
    pages.set(longs - 1, 7);

    assertThatIndexOutOfBoundsException().isThrownBy(() -> pages.get(longs));
    assertThatIndexOutOfBoundsException().isThrownBy(() -> pages.set(-1, 0));
    assertThatIndexOutOfBoundsException().isThrownBy(() -> pages.setFour(longs, new long[4], 0));
    assertThatIndexOutOfBoundsException().isThrownBy(() -> pages.put(0, new long[1], 2));
    assertThatIndexOutOfBoundsException().isThrownBy(() -> pages.copyOut(0, new long[2], 1, 2));
    assertThatIndexOutOfBoundsException()
        .isThrownBy(() -> pages.copyOut(longs - 1, new long[2], 0, 2));
    pages.trim(0);
    assertThatIndexOutOfBoundsException().isThrownBy(() -> pages.get(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 3000, 10_000})
  void theyKeepTheirLongsAsTheyGrow(int longs) {
    long[] some = new Random(longs).longs(longs).toArray();
    pages.put(0, some, longs);
    pages.put(longs, some, longs);

    long[] all = new long[2 * longs];
    pages.copyOut(0, all, 0, all.length);
    assertThat(all).startsWith(some).endsWith(some);
  }
}
