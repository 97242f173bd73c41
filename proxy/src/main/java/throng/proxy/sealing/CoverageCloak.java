package throng.proxy.sealing;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.cloak.Holdback;
import throng.cloak.Holdback.Stream;
import throng.cloak.SmoothNoise;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.District;
import throng.model.HoldbackSpec;

/** An epoch's coverage as storage may see it: a district's phones are held back like any count. */
final class CoverageCloak {
  private final int k;
  private final SmoothNoise presentNoise;
  private final double unlocated;
  private final double doubted;
  private final Map<Integer, Integer> shownMissing = new TreeMap<>();

  CoverageCloak(Holdback holdback, int k, long epoch, MissingPhones missing) {
    this.k = k;
    presentNoise = holdback.noise(Stream.COVERAGE_PRESENT, HoldbackSpec.STILL, epoch);
    SmoothNoise missingNoise = holdback.noise(Stream.COVERAGE_MISSING, HoldbackSpec.STILL, epoch);
    unlocated = missing.unlocated();
    doubted = missing.doubted();
    missing
        .byDistrict()
        .forEach(
            (district, phones) ->
                shownMissing.put(district, shown((int) Math.ceil(phones), district, missingNoise)));
    shownMissing.values().removeIf(phones -> phones == 0);
  }

  /** Whether {@link #apply} needs each district's phones. */
  boolean needsDistricts() {
    return !shownMissing.isEmpty();
  }

  EpochCoverage apply(int admitted, long phones, Map<Integer, Integer> present) {
    List<District> districts =
        Sets.union(present.keySet(), shownMissing.keySet()).stream()
            .map(
                district ->
                    new District(
                        district,
                        shown(present.getOrDefault(district, 0), district, presentNoise),
                        shownMissing.getOrDefault(district, 0)))
            .filter(district -> district.present() + district.missing() > 0)
            .toList();
    double known = phones + shownMissing.values().stream().mapToLong(Integer::longValue).sum();
    int reached =
        unlocated + doubted == 0
            ? EpochCoverage.WHOLE
            : (int)
                (EpochCoverage.WHOLE
                    * Math.max(0, known - doubted)
                    / Math.max(1, known + unlocated));
    return new EpochCoverage(admitted, reached, districts);
  }

  /** The count less its holdback, with the holdback's mean put back; 0 if that is under k. */
  private int shown(int phones, int district, SmoothNoise noise) {
    int released = phones - noise.draw(district);
    return released < k ? 0 : released + (int) Math.round(noise.spec().mean());
  }
}
