package throng.checker.promise;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import throng.checker.evidence.Deliveries;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Reports;
import throng.checker.evidence.TimeInterval;
import throng.checker.scan.Scan;
import throng.checker.scan.ScanArea;
import throng.checker.scan.ScanCoverage;
import throng.checker.scan.StoredObjects;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Source;

/**
 * Checks {@code complete} and {@code coverage} (P3), as the scan finds them in some areas, since
 * the answers are held to that. It judges outcomes: the flag must be false of a short count or a
 * broken limit, and true of healthy input. The number must be near the share of the area's phones
 * that were counted.
 */
public final class CompletenessCheck {
  private static final double MOST_KEPT_OUT = 0.02;
  private static final double ERROR_IF_EVEN = 0.02;
  private static final double ERROR_IF_UNEVEN = 0.05;
  private static final int UNEVEN_WRONG_ONE_IN = 20;

  /** A source with so many phones in an area shows there, however they are spread. */
  private static final int SURELY_SERVED = 1_000;

  private final StoredObjects history;
  private final Parameters parameters;
  private final Grid grid;
  private final NavigableMap<Long, EpochPhones> phones;
  private final FaultTimes times;
  private final Findings findings;
  private final Map<String, SourceHealth> sources = new TreeMap<>();
  private final Map<String, Source> listed;

  /** The sources of the catalog that the run does not feed. */
  private final List<Source> idle;

  private final Disturbances disturbances;
  private final UnplacedPhones unplaced;

  /** An area that is asked about, and the epochs in which some of its ground is newly served. */
  public record Area(String name, ScanArea shape, Ground ground, Set<Long> justOpened) {
    public Area(String name, ScanArea shape, Ground ground) {
      this(name, shape, ground, Set.of());
    }
  }

  /** What is known of the sources that serve an area, beside the well-behaved ones. */
  public enum Ground {
    /** There is no other. */
    CLEAN,
    /** The same, and the area is the whole service area. */
    CLEAN_WHOLE,
    /** It meets the declared area of a source that says nothing of what it received. */
    UNDECLARED
  }

  /**
   * A check of the epochs in which the feeds ran. Later ones count nobody who is on.
   *
   * @param phones those of all epochs
   * @param catalog the sources that the cluster had before the run
   * @param usedBefore whether those may have had rows
   */
  public CompletenessCheck(
      StoredObjects history,
      Reports reports,
      NavigableMap<Long, EpochPhones> phones,
      FaultTimes times,
      Collection<Source> catalog,
      boolean usedBefore,
      Findings findings) {
    this.history = history;
    this.times = times;
    this.findings = findings;
    this.phones = phones.headMap(reports.epochs().last(), true);
    parameters = history.parameters();
    grid = parameters.grid(parameters.initialRules());
    listed = Maps.uniqueIndex(catalog, Source::name);
    Map<FeedSpec, Deliveries> feeds = Deliveries.of(reports, parameters.epochs(), this::limits);
    idle =
        catalog.stream()
            .filter(each -> feeds.keySet().stream().noneMatch(f -> f.source().equals(each.name())))
            .toList();
    StandingPhones standing = new StandingPhones(this.phones);
    List<Deliveries> behaved = new ArrayList<>();
    feeds.keySet().stream()
        .filter(feed -> !feed.unruly())
        .collect(groupingBy(FeedSpec::source))
        .forEach(
            (name, parts) -> {
              Map<FeedSpec, Deliveries> others = new HashMap<>(feeds);
              List<Deliveries> own = parts.stream().map(others::remove).toList();
              behaved.addAll(own);
              sources.put(
                  name,
                  new SourceHealth(
                      parameters,
                      limits(name),
                      usedBefore && listed.containsKey(name),
                      own,
                      others.values(),
                      standing,
                      this.phones.lastKey()));
            });
    disturbances = new Disturbances(history, List.copyOf(this.phones.keySet()), behaved, times);
    sources.values().forEach(source -> source.readAbsences(disturbances::excuses));
    unplaced = new UnplacedPhones(parameters, feeds.values(), this.phones);
  }

  private Source limits(String name) {
    return listed.getOrDefault(name, Source.named(name, null));
  }

  private boolean mayServe(Source source, Area area) {
    return source.area() == null
        || ScanArea.read(source.area()).tiles(grid).intersects(area.shape.tiles(grid));
  }

  /** Whether a feed has stopped, in a run with no other fault that could hide where its loss is. */
  private boolean onlyAFeedFailed(long epoch) {
    return times.all().size() == 1
        && times.carryAtRisk().isEmpty()
        && sources.values().stream().anyMatch(source -> source.wasInterrupted(epoch));
  }

  public void check(List<Area> areas) {
    List<AreaCheck> checks = areas.parallelStream().map(AreaCheck::new).toList();
    checks.forEach(AreaCheck::report);
    int uneven = checks.stream().mapToInt(check -> check.uneven).sum();
    List<String> off = checks.stream().flatMap(check -> check.unevenOff.stream()).toList();
    findings.count("coverages_checked_uneven", uneven);
    findings.count("coverages_uneven_off", off.size());
    // A short run has too few to show a rate, so one more is allowed.
    if (off.size() > 1 + uneven / UNEVEN_WRONG_ONE_IN) {
      findings.add(
          Promise.P3, "of %d coverages of uneven losses, these are far off: %s", uneven, off);
    }
  }

  private final class AreaCheck {
    private final Area area;
    private final Map<String, List<String>> flaws = new TreeMap<>();
    private final List<String> unevenOff = new ArrayList<>();
    private final AreaLapses lapses = new AreaLapses(parameters, sources.values());
    private final boolean hasIdleSource;
    private int uneven;

    /** The sources that had many phones here, in the first epoch and in every later one. */
    private final Map<String, SourceHealth> serving = new TreeMap<>(sources);

    /** Whether the proxies know what the sources are like when they are complete. */
    private boolean wasComplete;

    AreaCheck(Area area) {
      this.area = area;
      hasIdleSource = idle.stream().anyMatch(source -> mayServe(source, area));
      serving.keySet().removeIf(name -> !mayServe(limits(name), area));
      Scan scan = new Scan(history, area.shape);
      phones.forEach(
          (epoch, rows) -> {
            wasComplete &=
                !TimeInterval.anyOverlaps(
                    times.ledgerLost(),
                    parameters.epochs().startMillis(epoch),
                    parameters.epochs().endMillis(epoch + 1));
            if (scan.present(epoch) != null) {
              check(
                  epoch,
                  scan.coverageAndDoubt(epoch),
                  AreaPhones.of(area.shape, grid, rows, history.weight(epoch)));
            }
          });
    }

    private void check(long epoch, ScanCoverage said, AreaPhones truth) {
      serving.values().removeIf(source -> phonesHere(source, truth) < SURELY_SERVED);
      lapses.step(epoch, truth);
      checkFlag(epoch, said, truth);
      if (truth.count() >= ScanCoverage.FEWEST_PHONES) {
        if (truth.leastLoss() > MOST_KEPT_OUT) {
          findings.count("short_counts_checked", 1);
          if (!said.isShort()) {
            flaw(
                "a short count passes for a whole one",
                epoch,
                "%.4f out".formatted(truth.leastLoss()));
          }
        }
        if (said.isShort()) {
          checkCoverage(epoch, said, truth);
        }
      }
      wasComplete |= said.isComplete();
    }

    private int phonesHere(SourceHealth source, AreaPhones truth) {
      BitSet here = source.firstPhones();
      here.and(truth.phones());
      return here.cardinality();
    }

    private void checkFlag(long epoch, ScanCoverage said, AreaPhones truth) {
      Optional<String> failure = failure(epoch);
      if (failure.isPresent()) {
        findings.count("complete_checked_false", 1);
        if (!said.isShort()) {
          flaw("complete is not false", epoch, failure.get());
        }
      } else if (area.ground == Ground.UNDECLARED) {
        if (said.isComplete()) {
          flaw("complete is true of a source that declares nothing", epoch, "true");
        }
      } else {
        doubt(epoch, truth)
            .ifPresentOrElse(
                why -> findings.count("complete_open_for_" + why, 1),
                () -> demandTrue(epoch, said));
      }
    }

    private void demandTrue(long epoch, ScanCoverage said) {
      findings.count("complete_checked_true", 1);
      if (!said.isComplete()) {
        flaw("complete is needlessly not true", epoch, String.valueOf(said.complete()));
      }
    }

    private Optional<String> failure(long epoch) {
      if (area.justOpened.contains(epoch)) {
        return Optional.of("its ground is newly served");
      }
      if (area.ground == Ground.CLEAN_WHOLE && unplaced.surelyOver(epoch, MOST_KEPT_OUT)) {
        return Optional.of("phones have no position");
      }
      if (lapses.surelyTooMany(area.ground == Ground.CLEAN_WHOLE) && !disturbances.excuses(epoch)) {
        findings.count("lapses_checked", 1);
        return Optional.of("phones have lapsed");
      }
      return disturbances.shedLately(epoch)
          ? Optional.of("phones were shed")
          : serving.entrySet().stream()
              .flatMap(
                  source ->
                      source.getValue().surelyAmiss(epoch).stream()
                          .map(why -> source.getKey() + ": " + why))
              .findFirst();
    }

    /** Why the area may rightly not be complete. */
    private Optional<String> doubt(long epoch, AreaPhones truth) {
      if (disturbances.excuses(epoch)) {
        return Optional.of("fault");
      }
      if (hasIdleSource) {
        return Optional.of("idle_source");
      }
      int fixless = sources.values().stream().mapToInt(each -> each.mostFixless(epoch)).sum();
      if (unplaced.perhapsOver(epoch, fixless, MOST_KEPT_OUT, truth.count())) {
        return Optional.of("unplaced");
      }
      if (lapses.perhapsTooMany()) {
        return Optional.of("lapsed");
      }
      return sources.isEmpty()
          ? Optional.of("no_source")
          : sources.values().stream().flatMap(each -> each.trouble(epoch).stream()).findFirst();
    }

    private void checkCoverage(long epoch, ScanCoverage said, AreaPhones truth) {
      boolean even = truth.even() || area.ground == Ground.CLEAN_WHOLE;
      boolean knowable =
          wasComplete
              && !lapses.perhapsTooMany()
              && truth.leastLoss() > MOST_KEPT_OUT
              && !hasIdleSource
              && !area.justOpened.contains(epoch)
              && sources.values().stream().noneMatch(source -> source.mayHaveGrown(epoch));
      boolean needsNumber = knowable && (truth.inside() || area.ground == Ground.CLEAN_WHOLE);
      boolean needsValue = knowable && onlyAFeedFailed(epoch);
      if (needsNumber || needsValue) {
        findings.count("coverages_demanded", 1);
      }
      if (Double.isNaN(said.stated())) {
        findings.count("coverages_unknown", 1);
        // One that is withheld for cutting an uneven loss still has a value.
        if (knowable && Double.isNaN(said.value())) {
          findings.count("coverages_unknown_once_complete", 1);
        }
        if (needsNumber) {
          flaw("coverage is null for an even loss", epoch, "%.4f out".formatted(truth.leastLoss()));
        } else if (needsValue && Double.isNaN(said.value())) {
          flaw("coverage is null with no cause", epoch, "%.4f out".formatted(truth.leastLoss()));
        }
        return;
      }
      findings.count("coverages_checked_under_1", 1);
      double error = truth.error(said.value());
      String numbers = "%.4f for %.4f".formatted(said.value(), 1 - truth.leastLoss());
      boolean atEdge = truth.crossesEdge() && area.ground != Ground.CLEAN_WHOLE;
      findings.highest(
          even && !atEdge ? "coverage_error_even_per_10000" : "coverage_error_uneven_per_10000",
          Math.round(error * 10_000));
      if (even && atEdge && error > ERROR_IF_EVEN) {
        // The promise allows this. Until cover-134 is fixed it is counted, and fails no run.
        findings.count("coverages_off_at_an_edge", 1);
      }
      if (even && error > (atEdge ? ERROR_IF_UNEVEN : ERROR_IF_EVEN)) {
        flaw("coverage is off", epoch, numbers);
      } else if (!even) {
        uneven++;
        if (error > ERROR_IF_UNEVEN) {
          unevenOff.add(numbers + " in epoch " + epoch);
        }
      }
    }

    private void flaw(String kind, long epoch, String detail) {
      flaws.computeIfAbsent(kind, unused -> new ArrayList<>()).add(epoch + " (" + detail + ")");
    }

    void report() {
      flaws.forEach(
          (kind, epochs) ->
              findings.addOfKind(Promise.P3, kind, "in epochs " + epochs + ", in " + area.name));
    }
  }
}
