package throng.gateway.scale;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** The factor of some ground that lies in several zones, by the phones in each. */
public final class PhoneShares {
  /** A zone's factor, and the phones in its piece of the ground. */
  public record Share(double factor, double phones, double low, double high) {}

  private PhoneShares() {}

  /** Its range is what the pieces' ranges allow. It is {@code otherwise} if none has phones. */
  public static Factor of(List<Share> shares, Factor otherwise) {
    double value = mean(shares, Share::phones);
    if (Double.isNaN(value)) {
      return otherwise;
    }
    double least = mean(shares, share -> share.factor < value ? share.high : share.low);
    double most = mean(shares, share -> share.factor > value ? share.high : share.low);
    // A piece whose range has no top may hold nearly all.
    return new Factor(
        value,
        Double.isFinite(least) ? least : otherwise.least(),
        Double.isFinite(most) ? most : otherwise.most());
  }

  private static double mean(List<Share> shares, ToDoubleFunction<Share> phones) {
    return shares.stream().mapToDouble(share -> share.factor * phones.applyAsDouble(share)).sum()
        / shares.stream().mapToDouble(phones).sum();
  }
}
