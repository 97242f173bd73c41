package throng.model.legacy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongToDoubleFunction;
import throng.model.Completeness;
import throng.model.Grid;
import throng.model.Input;
import throng.model.Output;

/**
 * How many phones a fault or overload kept out of an epoch, and where, as manifests of versions 2
 * to 4 say it. Its arithmetic is frozen. Later epochs have their {@link Completeness}.
 *
 * @param admitted the share of phones that were not shed, of {@link #WHOLE}
 * @param reached {@link #WHOLE}, or 0 if the coverage is unknown. Older epochs may have a share
 *     between: those that were not lost in unknown places.
 * @param districts every district with phones, each in one part or several; or none if no district
 *     shows missing phones
 * @param fine whether its districts are listed as from version 4: patches may lie within a tile,
 *     and an area that they are too coarse for has no coverage
 */
public record EpochCoverage(int admitted, int reached, List<District> districts, boolean fine) {
  public static final int WHOLE = Completeness.WHOLE;
  public static final EpochCoverage FULL = new EpochCoverage(WHOLE, WHOLE, List.of());

  public static final EpochCoverage UNKNOWN = new EpochCoverage(WHOLE, 0, List.of());

  /** Splitting tiles adds so many patches to an epoch at most. */
  private static final int MAX_BY_SPLITS = 1024;

  private static final int LEAST_ROOM = 1024;
  private static final int MOST_ROOM = 2048;
  private static final int QUARTERS_OF_DISTRICT = 16;

  /** A district's phones beyond its patches' are put down to noise, up to this share of all. */
  private static final double NOISE_OF_UNLISTED = 0.1;

  /** The phones, counted or missing, of a {@linkplain Grid#patchBox patch}. The number is noisy. */
  public record Patch(long patch, int phones) {
    public boolean inner() {
      return patch >= Grid.INNER_PATCHES;
    }

    /** Itself, or the tile that it is within. */
    public int outer(Grid grid) {
      return inner() ? Grid.tilePatch(grid.tile(patch - Grid.INNER_PATCHES)) : (int) patch;
    }
  }

  /**
   * The phones that were counted in a district, and those that are missing. Both are noisy.
   *
   * @param patches where its crowds are; its other phones are taken to be spread evenly
   */
  public record District(int district, int present, int missing, List<Patch> patches) {
    public District {
      patches = patches.stream().sorted(Comparator.comparingLong(Patch::patch)).toList();
      if (district < 0 || present < 0 || missing < 0) {
        throw new IllegalArgumentException("a district's numbers can't be negative");
      }
    }

    public District(int district, int present, int missing) {
      this(district, present, missing, List.of());
    }

    /** The share of its phones in an area that holds these shares of it and of each patch. */
    private double weight(double share, LongToDoubleFunction shareOfPatch, CoverageDoubt doubt) {
      if (share == 0 || share == 1 || district == Grid.NOWHERE) {
        return Math.floor(share);
      }
      double listed = 0;
      double inside = 0;
      double lost = missing / Math.max(1, (double) present + missing);
      for (Patch each : patches) {
        double ofPatch = shareOfPatch.applyAsDouble(each.patch);
        listed += each.phones;
        inside += ofPatch * each.phones;
        doubt.add(district, each.phones, ofPatch, lost);
      }
      double all = Math.max(listed, (double) present + missing);
      if (all - listed > NOISE_OF_UNLISTED * all) {
        doubt.add(district, all - listed, share, lost);
      }
      // Noise may leave the district no other phones, and an area that is only there needs its
      // ratio.
      return (share * Math.max(1, all - listed) + inside) / Math.max(1, all);
    }
  }

  public boolean known() {
    return reached > 0;
  }

  /** The most patches that an epoch lists. */
  public static int maxPatches(Grid grid) {
    return maxTiles(grid) + maxQuarters(grid) + MAX_BY_SPLITS;
  }

  /** Of those, the tiles. */
  private static int maxTiles(Grid grid) {
    return Math.min(grid.tiles(), Math.max(LEAST_ROOM, maxQuarters(grid)));
  }

  /** And the squares of 4 by 4 tiles. */
  private static int maxQuarters(Grid grid) {
    return (int) Math.min(MOST_ROOM, (long) QUARTERS_OF_DISTRICT * grid.districts());
  }

  public EpochCoverage(int admitted, int reached, List<District> districts) {
    this(admitted, reached, districts, false);
  }

  public EpochCoverage {
    districts =
        districts.isEmpty()
            ? List.of()
            : districts.stream().sorted(Comparator.comparingInt(District::district)).toList();
    if (Math.min(admitted, reached) < 0 || Math.max(admitted, reached) > WHOLE) {
      throw new IllegalArgumentException("a share must be from 0 to " + WHOLE);
    }
  }

  /**
   * The coverage of an area that holds these shares of each district and patch; NaN if it is
   * unknown, for the epoch or for that area. {@code holdback} is the epoch's setting.
   */
  public double of(
      double holdback, IntToDoubleFunction shareOfDistrict, LongToDoubleFunction shareOfPatch) {
    if (!known()) {
      return Double.NaN;
    }
    double present = 0;
    double missing = 0;
    CoverageDoubt doubt = new CoverageDoubt(holdback);
    for (District each : districts) {
      double weight =
          each.weight(shareOfDistrict.applyAsDouble(each.district), shareOfPatch, doubt);
      present += weight * each.present;
      missing += weight * each.missing;
    }
    if (fine && missing > 0 && doubt.tooGreat(present, missing)) {
      return Double.NaN;
    }
    double everywhere = (double) (admitted * reached) / (WHOLE * WHOLE);
    return missing == 0 ? everywhere : everywhere * present / (present + missing);
  }

  /** Whoever holds it says whether it is {@link #fine}. */
  public void write(Output out) {
    out.unsigned(WHOLE - admitted).unsigned(WHOLE - reached).unsigned(districts.size());
    int last = 0;
    for (District each : districts) {
      out.unsigned(each.district - last).unsigned(each.present).unsigned(each.missing);
      last = each.district;
      out.unsigned(each.patches.size());
      long lastPatch = 0;
      for (Patch patch : each.patches) {
        out.unsigned(patch.patch - lastPatch).unsigned(patch.phones);
        lastPatch = patch.patch;
      }
    }
  }

  public static EpochCoverage read(Input in, boolean fine) {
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
    EpochCoverage coverage = new EpochCoverage(admitted, reached, districts, fine);
    return coverage.equals(FULL) ? FULL : coverage;
  }

  private static List<Patch> readPatches(Input in) {
    List<Patch> patches = new ArrayList<>();
    long last = 0;
    for (int left = in.length(); left > 0; left--) {
      last += in.unsigned();
      patches.add(new Patch(last, in.upTo(Integer.MAX_VALUE)));
    }
    return patches;
  }
}
