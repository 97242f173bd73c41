package throng.gateway.scale;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The factor of some ground or time that has several, by the phones under each. */
public final class PhoneShares {
  /**
   * A factor, and the phones that it holds for.
   *
   * @param weight how often they count in the whole, such as their epochs in a mean
   */
  public record Share(Factor factor, double weight, double phones, double low, double high) {
    /** By the exact numbers, for phones that have no estimate. */
    public static Share upTo(
        Factor factor, double weight, @Nullable Number count, @Nullable Number max) {
      return new Share(factor, weight, orZero(count), 0, orZero(max));
    }

    /** Of a number that has no range. */
    public static Share of(Factor factor, double weight, @Nullable Number phones) {
      return new Share(factor, weight, orZero(phones), orZero(phones), orZero(phones));
    }

    private static double orZero(@Nullable Number number) {
      return number == null ? 0 : number.doubleValue();
    }
  }

  private PhoneShares() {}

  /** As {@link #of(List, Factor)}, and by the weights alone if none has phones. */
  public static Factor of(List<Share> shares) {
    boolean weighed = shares.stream().anyMatch(share -> share.weight > 0);
    return of(
        shares,
        Factor.mean(
            Lists.transform(
                shares, share -> new Factor.Weighted(share.factor, weighed ? share.weight : 1))));
  }

  /** Its range is what the shares' ranges allow. It is {@code otherwise} if none has phones. */
  public static Factor of(List<Share> shares, Factor otherwise) {
    double value = mean(shares, Factor::value, Share::phones);
    if (Double.isNaN(value)) {
      return otherwise;
    }
    double least =
        mean(shares, Factor::least, share -> share.factor.least() < value ? share.high : share.low);
    double most =
        mean(shares, Factor::most, share -> share.factor.most() > value ? share.high : share.low);
    // A share whose range has no top may hold nearly all.
    return new Factor(
        value,
        Double.isFinite(least) ? least : otherwise.least(),
        Double.isFinite(most) ? most : otherwise.most());
  }

  private static double mean(
      List<Share> shares, ToDoubleFunction<Factor> factor, ToDoubleFunction<Share> phones) {
    double people = 0;
    double all = 0;
    for (Share share : shares) {
      double counted = share.weight * phones.applyAsDouble(share);
      people += counted * factor.applyAsDouble(share.factor);
      all += counted;
    }
    return people / all;
  }
}
