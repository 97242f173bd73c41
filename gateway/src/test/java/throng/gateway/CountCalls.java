package throng.gateway;

import java.util.Optional;
import throng.protocol.AnchoredRead;
import throng.protocol.CountProtocol;
import throng.testkit.DeliveredRequest;

/** Recognizes a gateway's call for counts, in either of its forms. */
final class CountCalls {
  private CountCalls() {}

  static Optional<AnchoredRead<CountProtocol.Question>> of(DeliveredRequest delivery) {
    return delivery
        .request(CountProtocol.COUNTS)
        .or(() -> delivery.request(CountProtocol.COUNTS_WITHOUT_SPILLS));
  }
}
