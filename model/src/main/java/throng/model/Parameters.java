package throng.model;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What a cluster is created with. Stored data has no meaning without it. The catalog holds later
 * {@linkplain RuleChange changes} of the bounds, k, carry and retention.
 *
 * @param k the fewest users in a cloaked object
 * @param margin the users to spare that a new still group needed in version 1
 * @param minCell the side of the minimum area, in metres
 * @param maxCell the side of a tile, in metres: {@code minCell} doubled up to six times
 * @param speeds the speeds of the motion table, rising, in metres a second
 * @param carryMillis how long a report stands for its phone
 * @param holdback scales every holdback; 0 is plain k-anonymity
 * @param country the ISO 3166 code of the country whose numbers name the phones, or empty
 */
public record Parameters(
    Bounds bounds,
    int k,
    int margin,
    int minCell,
    int maxCell,
    List<Double> speeds,
    long epochMillis,
    long graceMillis,
    long retentionMillis,
    ClockSource clock,
    long carryMillis,
    double holdback,
    String country) {
  public static final int DEFAULT_K = 20;
  public static final int DEFAULT_MIN_CELL = 100;
  public static final int DEFAULT_MAX_CELL = 1600;
  public static final List<Double> DEFAULT_SPEEDS = List.of(1.4, 5.0, 12.0, 24.0);
  public static final long DEFAULT_EPOCH_MILLIS = 10_000;
  public static final long DEFAULT_GRACE_MILLIS = 1_000;
  public static final long DEFAULT_RETENTION_MILLIS = Duration.ofDays(92).toMillis();
  public static final long DEFAULT_CARRY_MILLIS = 30_000;
  public static final long MAX_CARRY_MILLIS = 3_600_000;
  public static final double DEFAULT_HOLDBACK = 1;

  public static final int MAX_K = 100_000;

  private static final int MAX_HOLDBACK = 10;
  private static final int MAX_DOUBLINGS = 6;

  /** It has phone numbers of its own, but no code in the standard. */
  private static final String KOSOVO = "XK";

  /** Throws an {@link IllegalArgumentException} that lists every problem, a line each. */
  public Parameters {
    speeds = List.copyOf(speeds);
    country = country.strip().toUpperCase(Locale.ROOT);
    List<String> problems = new ArrayList<>();
    if (k < 2 || k > MAX_K) {
      problems.add("k must be from 2 to " + MAX_K + ", not " + k);
    }
    if (margin < 0 || margin >= Math.max(k, 2)) {
      problems.add("margin must be at least 0 and under k, not " + margin);
    }
    if (minCell < 1) {
      problems.add("min-cell must be at least 1 metre, not " + minCell);
    } else if (maxCell % minCell != 0
        || Integer.bitCount(maxCell / minCell) != 1
        || maxCell < minCell
        || maxCell / minCell > 1 << MAX_DOUBLINGS) {
      problems.add(
          "max-cell must be min-cell (%d) times 1, 2, 4, 8, 16, 32 or 64, not %d"
              .formatted(minCell, maxCell));
    } else {
      GridLayout.problem(bounds, minCell, maxCell).ifPresent(problems::add);
    }
    Motions.problem(speeds).ifPresent(problems::add);
    if (epochMillis < 1000 || epochMillis % 1000 != 0 || Epochs.SLOT_MILLIS % epochMillis != 0) {
      problems.add("epoch must be a whole number of seconds that divides 5 minutes, such as 10s");
    }
    if (graceMillis < 0 || graceMillis > 60_000) {
      problems.add("grace must be from 0s to 60s");
    }
    if (retentionMillis < epochMillis) {
      problems.add("retention must be at least one epoch");
    }
    if (carryMillis < 0 || carryMillis > MAX_CARRY_MILLIS) {
      problems.add("carry must be from 0s to 1h");
    }
    if (!(holdback >= 0 && holdback <= MAX_HOLDBACK)) {
      problems.add("holdback must be from 0 to " + MAX_HOLDBACK + ", not " + holdback);
    }
    if (!country.isEmpty()) {
      countryProblem(country).ifPresent(problems::add);
    }
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", problems));
    }
  }

  static Optional<String> countryProblem(String code) {
    return Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2).contains(code)
            || code.equals(KOSOVO)
        ? Optional.empty()
        : Optional.of("country must be a code of two letters, such as IT or GB, not " + code);
  }

  /** Parameters with the default carry and holdback, and no country. */
  public Parameters(
      Bounds bounds,
      int k,
      int minCell,
      int maxCell,
      List<Double> speeds,
      long epochMillis,
      long graceMillis,
      long retentionMillis,
      ClockSource clock) {
    this(
        bounds,
        k,
        defaultMargin(k),
        minCell,
        maxCell,
        speeds,
        epochMillis,
        graceMillis,
        retentionMillis,
        clock,
        DEFAULT_CARRY_MILLIS,
        DEFAULT_HOLDBACK,
        "");
  }

  /** The margin unless another is asked for: a fifth of k, rounded down. */
  public static int defaultMargin(int k) {
    return Math.max(0, k / 5);
  }

  /** The default parameters for a service area. */
  public static Parameters defaults(Bounds bounds, ClockSource clock) {
    return new Parameters(
        bounds,
        DEFAULT_K,
        DEFAULT_MIN_CELL,
        DEFAULT_MAX_CELL,
        DEFAULT_SPEEDS,
        DEFAULT_EPOCH_MILLIS,
        DEFAULT_GRACE_MILLIS,
        DEFAULT_RETENTION_MILLIS,
        clock);
  }

  public Parameters withMargin(int margin) {
    return with(RuleChange.initial(this), margin, holdback);
  }

  public Parameters withHoldback(double holdback) {
    return with(RuleChange.initial(this), margin, holdback);
  }

  /** Whether a carry is for phones that are silent for minutes, and not just for lost reports. */
  public static boolean isLongCarry(long carryMillis) {
    return carryMillis > DEFAULT_CARRY_MILLIS;
  }

  public Parameters withCarry(long carryMillis) {
    return after(new RuleChange(Epochs.NONE, bounds, k, carryMillis, retentionMillis));
  }

  /** These, as a change leaves them. It throws, as the constructor does, if they can't be used. */
  public Parameters after(RuleChange change) {
    return with(change, margin, holdback);
  }

  private Parameters with(RuleChange change, int margin, double holdback) {
    return new Parameters(
        change.bounds(),
        change.k(),
        margin,
        minCell,
        maxCell,
        speeds,
        epochMillis,
        graceMillis,
        change.retentionMillis(),
        clock,
        change.carryMillis(),
        holdback,
        country);
  }

  /** The rules of new epochs until the catalog changes them. */
  public Rules initialRules() {
    return RuleChange.initial(this).rules(this);
  }

  /** The rules of every epoch of version 1, which had no holdback, no carry and no changes. */
  public Rules versionOneRules() {
    return new Rules(1, bounds, k, 0, 0);
  }

  /** The most users that one tile leaves to the rest object, unless that takes a group back. */
  public int mostLeftOver() {
    return k - 1 + margin;
  }

  /** The grid of the epochs made under some rules. It is new; keep it. */
  public Grid grid(Rules rules) {
    return Grid.of(rules.version(), rules.bounds(), minCell, maxCell);
  }

  /** A new grid of version 1; keep it. */
  public Grid grid() {
    return Grid.of(1, bounds, minCell, maxCell);
  }

  /** A new motion table; keep it. */
  public Motions motions() {
    return new Motions(speeds);
  }

  public Epochs epochs() {
    return new Epochs(epochMillis);
  }
}
