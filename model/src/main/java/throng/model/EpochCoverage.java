package throng.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * How many phones a fault or overload kept out of an epoch, and where.
 *
 * @param admitted the share of phones that were not shed, of {@link #WHOLE}
 * @param reached the share of those that were not lost in unknown places, of {@link #WHOLE}
 * @param districts every district with phones, or none if no district shows missing phones
 */
public record EpochCoverage(int admitted, int reached, List<District> districts) {
  public static final int WHOLE = 10_000;
  public static final EpochCoverage FULL = new EpochCoverage(WHOLE, WHOLE, List.of());

  /** The phones that were counted in a district, and those that are missing. Both are noisy. */
  public record District(int district, int present, int missing) {
    public District {
      if (district < 0 || present < 0 || missing < 0) {
        throw new IllegalArgumentException("a district's numbers can't be negative");
      }
    }
  }

  public EpochCoverage {
    districts = districts.stream().sorted(Comparator.comparingInt(District::district)).toList();
    if (Math.min(admitted, reached) < 0 || Math.max(admitted, reached) > WHOLE) {
      throw new IllegalArgumentException("a share must be from 0 to " + WHOLE);
    }
  }

  /** The coverage of an area that holds a {@code share} of each district. */
  public double of(IntToDoubleFunction share) {
    double present = 0;
    double missing = 0;
    for (District each : districts) {
      double weight = share.applyAsDouble(each.district);
      present += weight * each.present;
      missing += weight * each.missing;
    }
    double everywhere = (double) (admitted * reached) / (WHOLE * WHOLE);
    return missing == 0 ? everywhere : everywhere * present / (present + missing);
  }

  public void write(Output out) {
    out.unsigned(WHOLE - admitted).unsigned(WHOLE - reached).unsigned(districts.size());
    int last = 0;
    for (District each : districts) {
      out.unsigned(each.district - last).unsigned(each.present).unsigned(each.missing);
      last = each.district;
    }
  }

  public static EpochCoverage read(Input in) {
    int admitted = WHOLE - in.upTo(WHOLE);
    int reached = WHOLE - in.upTo(WHOLE);
    List<District> districts = new ArrayList<>();
    int last = 0;
    for (int left = in.length(); left > 0; left--) {
      last += in.upTo(Integer.MAX_VALUE - last);
      districts.add(new District(last, in.upTo(Integer.MAX_VALUE), in.upTo(Integer.MAX_VALUE)));
    }
    EpochCoverage coverage = new EpochCoverage(admitted, reached, districts);
    return coverage.equals(FULL) ? FULL : coverage;
  }
}
