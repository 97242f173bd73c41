package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import org.junit.jupiter.api.Test;

class ElectionDeadlineTest {
  private long nanos;
  private final ElectionDeadline deadline =
      new ElectionDeadline(
          new Ticker() {
            @Override
            public long read() {
              return nanos;
            }
          });

  @Test
  void aRequestThatLeavesAfterAPauseDoesNotOpenItsElectionAgain() {
    deadline.asking(7);
    nanos = ElectionDeadline.LONGEST.toNanos() - 1;
    assertThat(deadline.isOpen(7)).isTrue();

    nanos++;
    deadline.asking(7);
    assertThat(deadline.isOpen(7)).isFalse();

    deadline.asking(8);
    deadline.asking(7);
    assertThat(deadline.isOpen(7)).isFalse();
    assertThat(deadline.isOpen(8)).isTrue();
  }
}
