package throng.checker.promise;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Location;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Presence;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.TimeInterval;
import throng.checker.load.Population;
import throng.checker.scan.Scan;
import throng.checker.scan.ScanArea;
import throng.checker.scan.ScanCoverage;
import throng.checker.scan.StoredObjects;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * Checks that an area's coverage is the share of its phones that no fault or overload kept out
 * (P3), and that nearly every phone that is on is counted.
 */
public final class CoverageCheck {
  /** No service is promised in the first epochs of a run. */
  public static final int WARM_UP_EPOCHS = 2;

  private static final double DOUBT = 0.02;

  static final int FEWEST_PHONES = ScanCoverage.FEWEST_PHONES;

  /** The loss of fewer phones that the proxies never heard leaves coverage known. */
  private static final int FEWEST_UNHEARD = 80;

  private static final double LEAST_SHARE_COUNTED = 0.99;

  private final StoredObjects history;
  private final Parameters parameters;
  private final Epochs epochs;
  private final NavigableMap<Long, EpochPhones> phones;
  private final FaultTimes times;
  private final Findings findings;

  /** The phones of an area, by what became of them. */
  private static final class Tally {
    int all;
    int keptOut;
    int unknown;
    int optional;

    void add(Presence presence) {
      all++;
      keptOut += presence == Presence.KEPT_OUT ? 1 : 0;
      unknown += presence == Presence.UNKNOWN ? 1 : 0;
      optional += presence == Presence.OPTIONAL ? 1 : 0;
    }
  }

  public CoverageCheck(
      StoredObjects history,
      NavigableMap<Long, EpochPhones> phones,
      FaultTimes times,
      Findings findings) {
    this.history = history;
    this.phones = phones;
    this.times = times;
    this.findings = findings;
    parameters = history.parameters();
    epochs = parameters.epochs();
  }

  /**
   * Checks the coverage that the scan finds for some areas, since their answers are held to that.
   *
   * @param troubled the epochs in which some feed did not get its reports through
   */
  public void check(Map<String, ScanArea> areas, Set<Long> troubled) {
    new UnknownCoverageCheck(history, times, findings)
        .check(phones.keySet(), lostWhileWarmingUp(), troubled);
    areas.entrySet().parallelStream()
        .forEach(
            area -> {
              Scan scan = new Scan(history, area.getValue());
              List<String> wrong = new ArrayList<>();
              for (long epoch : phones.keySet()) {
                ScanCoverage coverage = scan.coverageAndDoubt(epoch);
                if (!Double.isNaN(coverage.value())) {
                  flaw(area.getValue(), epoch, coverage).ifPresent(wrong::add);
                }
              }
              if (!wrong.isEmpty()) {
                findings.add(Promise.P3, "coverage is %s, in %s", wrong, area.getKey());
              }
            });
  }

  /** A cold cluster may lose reports, and their phones are then all new to it. */
  private Set<Long> lostWhileWarmingUp() {
    phones.values().stream()
        .limit(WARM_UP_EPOCHS)
        .forEach(
            each -> findings.count("kept_out_while_warming_up", each.count(Presence.KEPT_OUT)));
    return phones.entrySet().stream()
        .limit(WARM_UP_EPOCHS)
        .filter(epoch -> epoch.getValue().count(Presence.KEPT_OUT) >= FEWEST_UNHEARD)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private Optional<String> flaw(ScanArea area, long epoch, ScanCoverage scanned) {
    EpochPhones rows = Objects.requireNonNull(phones.get(epoch));
    Tally in = new Tally();
    Tally out = new Tally();
    for (int row = 0; row < rows.rows(); row++) {
      if (rows.is(EpochPhones.FIRST, row)) {
        int where = area.locate(rows.longitude(row), rows.latitude(row));
        (where == Location.EXTERIOR ? out : in).add(rows.presence(row));
      }
    }
    // The stored total says how many of the unknown are missing, though not where.
    long missing = in.all + out.all - history.weight(epoch) - in.keptOut - out.keptOut;
    long fewest = in.keptOut + Math.max(0, missing - out.unknown - in.optional - out.optional);
    long most = in.keptOut + Math.max(0, Math.min(in.unknown, missing));
    boolean nobody =
        in.keptOut + out.keptOut == 0 && (missing <= 0 || in.unknown + out.unknown == 0);
    double lowest = (double) (in.all - most) / in.all;
    double highest = (double) (in.all - fewest) / in.all;
    double coverage = scanned.mayBeStated() ? scanned.value() : Double.NaN;
    boolean withheld = Double.isNaN(scanned.stated());
    findings.count("coverages_withheld", withheld ? 1 : 0);
    boolean wrong =
        (in.all >= FEWEST_PHONES && (coverage < lowest - DOUBT || coverage > highest + DOUBT))
            || (withheld && (nobody || !recent(times.beyondBudget(), epoch)));
    findings.count("coverages_checked_under_1", in.all >= FEWEST_PHONES && coverage < 1 ? 1 : 0);
    return wrong || (nobody && scanned.value() < 1 && !recent(times.carryAtRisk(), epoch))
        ? Optional.of(
            "%.4f for %.4f to %.4f in epoch %d".formatted(coverage, lowest, highest, epoch))
        : Optional.empty();
  }

  /**
   * Within the budget, and once the run is as old as the carry. After the last epoch in which the
   * feeds sent, no phone is on, though the proxies carry them for a while.
   */
  public void checkCounted(Population population, long lastSent) {
    for (long epoch : phones.headMap(lastSent, true).keySet()) {
      if (CarryModel.oldestMillis(parameters, epoch) >= epochs.startMillis(phones.firstKey())
          && !recent(times.beyondBudget(), epoch)
          && history.weight(epoch) > 0) {
        checkEpoch(population, epoch);
      }
    }
  }

  private void checkEpoch(Population population, long epoch) {
    EpochPhones rows = Objects.requireNonNull(phones.get(epoch));
    long middle = epochs.referenceMillis(epoch);
    long on =
        IntStream.range(0, population.phones())
            .filter(phone -> population.isDue(phone, middle))
            .count();
    long counted =
        IntStream.range(0, rows.rows())
            .filter(row -> rows.is(EpochPhones.FIRST, row) && rows.presence(row) == Presence.SURE)
            .filter(row -> population.isDue(rows.phone(row), middle))
            .count();
    findings.count("phones_on_within_budget", on);
    findings.count("phones_counted_within_budget", counted);
    if (counted < LEAST_SHARE_COUNTED * on) {
      findings.add(
          Promise.AVAILABLE, "epoch %d counts %d of %d phones that are on", epoch, counted, on);
    }
  }

  /** Whether a time met an epoch's reports, or the next epoch, in which it is sealed. */
  private boolean recent(List<TimeInterval> intervals, long epoch) {
    return TimeInterval.anyOverlaps(
        intervals, CarryModel.oldestMillis(parameters, epoch), epochs.endMillis(epoch + 1));
  }
}
