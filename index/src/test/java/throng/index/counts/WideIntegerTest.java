package throng.index.counts;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WideIntegerTest {
  @Test
  void sumsAndTheirDoublesEqualThoseOfBigIntegers() {
    SplittableRandom random = new SplittableRandom(1);
    WideInteger sum = WideInteger.ZERO;
    BigInteger expected = BigInteger.ZERO;
    for (int i = 0; i < 10_000; i++) {
      long a = random.nextLong() >> random.nextInt(Long.SIZE);

      sum = sum.plus(WideInteger.of(a));
      expected = expected.add(BigInteger.valueOf(a));

      assertThat(sum).isEqualTo(WideInteger.of(expected));
      assertThat(sum.toBigInteger()).isEqualTo(expected);
      assertThat(sum.scaled(20)).isEqualTo(Math.scalb(expected.doubleValue(), -20));
    }
  }
}
