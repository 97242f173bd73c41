package throng.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SharedPointsTest {
  private final Random random = new Random(1);
  private final SharedPoints points = new SharedPoints(10_000);

  @Test
  void fewerThanKPhonesPassAtACellsPointAndThenNone() {
    assertThat(passing(300, 45.00051, 1)).isBetween(11L, 19L);
    assertThat(passing(300, 45.00051, 2)).isZero();
  }

  @Test
  void aPointThatIsNoLongerSharedIsForgotten() {
    passing(300, 45.00051, 1);
    passing(3, 45.00051, 2);

    assertThat(passing(3, 45.00051, 3)).isEqualTo(3);
  }

  @Test
  void aCrowdCanStandOnAPointWithFourDecimals() {
    assertThat(passing(300, 45.0005, 1)).isEqualTo(300);
  }

  @Test
  @ExpectedToFail("leak-53: a mast's point with four decimals passes for a fix")
  void morePhonesThanCanStandOnFourDecimalsDoNotPass() {
    assertThat(passing(3000, 45.0005, 1)).isLessThan(1000);
  }

  @Test
  @ExpectedToFail("leak-54: each feed's first dozen phones at a cell's point pass for fixes")
  void severalFeedsTogetherLetFewerThanKPhonesPass() {
    long passed = 0;
    for (int feed = 0; feed < 3; feed++) {
      SharedPoints own = new SharedPoints(10_000);
      passed += random.longs(100).filter(phone -> !own.add(phone, 45.00051, 10.0005, 1)).count();
    }
    assertThat(passed).isLessThan(20);
  }

  @Test
  void onePhoneMayRepeatItsPoint() {
    assertThat(IntStream.range(0, 1000)).noneMatch(i -> points.add(7, 45.00051, 10.0005, 1));
  }

  @Test
  void aCellsPointIsFoundAmongMoreFixesThanAreRemembered() {
    long passed = 0;
    for (int phone = 0; phone < 300; phone++) {
      for (int other = 0; other < 1000; other++) {
        double lat = 45 + random.nextDouble();
        assertThat(points.add(random.nextLong(), lat, 10 + random.nextDouble(), 1)).isFalse();
      }
      passed += passing(1, 45.00051, 1);
    }

    assertThat(passed).isLessThan(20);
  }

  private long passing(int phones, double lat, long period) {
    return random.longs(phones).filter(phone -> !points.add(phone, lat, 10.0005, period)).count();
  }
}
