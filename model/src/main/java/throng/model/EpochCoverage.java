package throng.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * How many phones a fault or overload kept out of an epoch, and where.
 *
 * @param admitted the share of phones that were not shed, of {@link #WHOLE}
 * @param reached {@link #WHOLE}, or 0 if the coverage is unknown. Older epochs may have a share
 *     between: those that were not lost in unknown places.
 * @param districts every district with phones, each in one part or several; or none if no district
 *     shows missing phones
 */
public record EpochCoverage(int admitted, int reached, List<District> districts) {
  public static final int WHOLE = 10_000;
  public static final EpochCoverage FULL = new EpochCoverage(WHOLE, WHOLE, List.of());

  /** The phones, counted or missing, of a {@linkplain Grid#patchBox patch}. The number is noisy. */
  public record Patch(int patch, int phones) {}

  /**
   * The phones that were counted in a district, and those that are missing. Both are noisy.
   *
   * @param patches where its crowds are; its other phones are taken to be spread evenly
   */
  public record District(int district, int present, int missing, List<Patch> patches) {
    public District {
      patches = patches.stream().sorted(Comparator.comparingInt(Patch::patch)).toList();
      if (district < 0 || present < 0 || missing < 0) {
        throw new IllegalArgumentException("a district's numbers can't be negative");
      }
    }

    public District(int district, int present, int missing) {
      this(district, present, missing, List.of());
    }

    /** The share of its phones in an area that holds these shares of it and of each patch. */
    private double weight(double share, IntToDoubleFunction shareOfPatch) {
      if (share == 0 || share == 1) {
        return share;
      }
      double listed = 0;
      double inside = 0;
      for (Patch each : patches) {
        listed += each.phones;
        inside += shareOfPatch.applyAsDouble(each.patch) * each.phones;
      }
      double all = Math.max(listed, (double) present + missing);
      // Noise may leave the district no other phones, and an area that is only there needs its
      // ratio.
      return (share * Math.max(1, all - listed) + inside) / Math.max(1, all);
    }
  }

  /** Of an epoch whose proxies could not tell who was missing. */
  public static EpochCoverage unknown(int admitted) {
    return new EpochCoverage(admitted, 0, List.of());
  }

  public boolean known() {
    return reached > 0;
  }

  /** The most patches that an epoch lists. */
  public static int maxPatches(Grid grid) {
    return (int) Math.min(4096, 32L * grid.districts());
  }

  public EpochCoverage {
    districts = districts.stream().sorted(Comparator.comparingInt(District::district)).toList();
    if (Math.min(admitted, reached) < 0 || Math.max(admitted, reached) > WHOLE) {
      throw new IllegalArgumentException("a share must be from 0 to " + WHOLE);
    }
  }

  /**
   * The coverage of an area that holds these shares of each district and patch; NaN if it is
   * unknown.
   */
  public double of(IntToDoubleFunction shareOfDistrict, IntToDoubleFunction shareOfPatch) {
    if (!known()) {
      return Double.NaN;
    }
    double present = 0;
    double missing = 0;
    for (District each : districts) {
      double weight = each.weight(shareOfDistrict.applyAsDouble(each.district), shareOfPatch);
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
      out.unsigned(each.patches.size());
      int lastPatch = 0;
      for (Patch patch : each.patches) {
        out.unsigned(patch.patch - lastPatch).unsigned(patch.phones);
        lastPatch = patch.patch;
      }
    }
  }

  public static EpochCoverage read(Input in) {
    int admitted = WHOLE - in.upTo(WHOLE);
    int reached = WHOLE - in.upTo(WHOLE);
    List<District> districts = new ArrayList<>();
    int last = 0;
    for (int left = in.length(); left > 0; left--) {
      last += in.upTo(Integer.MAX_VALUE - last);
      districts.add(
          new District(
              last, in.upTo(Integer.MAX_VALUE), in.upTo(Integer.MAX_VALUE), readPatches(in)));
    }
    EpochCoverage coverage = new EpochCoverage(admitted, reached, districts);
    return coverage.equals(FULL) ? FULL : coverage;
  }

  private static List<Patch> readPatches(Input in) {
    List<Patch> patches = new ArrayList<>();
    int last = 0;
    for (int left = in.length(); left > 0; left--) {
      last += in.upTo(Integer.MAX_VALUE - last);
      patches.add(new Patch(last, in.upTo(Integer.MAX_VALUE)));
    }
    return patches;
  }
}
