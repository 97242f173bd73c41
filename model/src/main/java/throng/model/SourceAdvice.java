package throng.model;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import throng.model.SourceStatus.Failure;

/** Says in words why a source is not complete, and what to do. */
public final class SourceAdvice {
  /** A source of a thousand parts may break one rule in all of them. */
  private static final int MAX_SHOWN = 3;

  private SourceAdvice() {}

  /** A line for each rule that the source breaks, which names the source and the rule. */
  public static List<String> lines(SourceStatus source) {
    return source.brokenRules().stream().map(rule -> line(source, rule)).toList();
  }

  /** What to pass, if the source has feeds that can't be told apart. */
  public static Optional<String> ofUnnamedFeeds(SourceStatus source) {
    int feeds = source.unnamedFeeds();
    return feeds < 2
        ? Optional.empty()
        : Optional.of(
            ("source %s has %d feeds that name no part. Unless one is replacing another, give each its"
                    + " own --source, or --part 0/%d to %d/%d, so that it is known when it returns.")
                .formatted(source.name(), feeds, feeds, feeds - 1, feeds));
  }

  /** One of the {@link #lines}. */
  public static String line(SourceStatus source, SourceRule rule) {
    List<Failure> failures = source.failures(rule);
    double worst = failures.stream().mapToDouble(Failure::share).max().orElse(Double.NaN);
    return "source %s %s (%s%s): %s. %s"
        .formatted(
            source.name(),
            source.complete() == null ? "is not known to be complete" : "is not complete",
            rule.word(),
            parts(source, failures),
            finding(source, rule, Double.isNaN(worst) ? "too many" : percent(worst)),
            rule == SourceRule.CARRY_TOO_SHORT && source.neededCarryMillis() > 0
                ? "For the silences seen so far, run 'throng set carry=%s'."
                    .formatted(Durations.text(source.neededCarryMillis()))
                : remedy(source.name(), rule));
  }

  private static String parts(SourceStatus source, List<Failure> failures) {
    List<String> parts =
        failures.stream()
            .filter(failure -> failure.part() != Failure.WHOLE && source.parts() > 1)
            .map(failure -> failure.part() + "/" + source.parts())
            .toList();
    if (parts.size() > MAX_SHOWN) {
      return ", in %d of its %d parts".formatted(parts.size(), source.parts());
    }
    return parts.isEmpty() ? "" : ", part " + String.join(" and ", parts);
  }

  private static String finding(SourceStatus source, SourceRule rule, String share) {
    String maxDelay = Durations.text(source.maxDelayMillis());
    return switch (rule) {
      case REFUSED -> share + " of its rows were refused or skipped";
      case DELAYED -> "its rows come late, and max-delay is " + maxDelay;
      case LOST -> "rows that it sent were not tallied";
      case SILENT -> "its rows have stopped";
      case HOLE -> "its rows have a hole in time";
      case NOT_STANDING -> share + " of its reports are from phones that were not being counted";
      case CARRY_TOO_SHORT ->
          "its phones report less often than carry allows for, so "
              + share
              + " of them are missing";
      case LAPSED ->
          "in some places its phones report less often than carry allows for, so up to "
              + share
              + " are missing there";
      case UNPLACED -> share + " of its phones have only fixes that are too coarse for an area";
      case NO_FIX -> share + " of its phones have had no fix for a carry";
      case MIN_PHONES -> "it has about " + source.phones() + " phones, which is too few";
      case SHED -> "the proxies are overloaded, and have shed some of its phones";
      case TABLE_LOST -> "the proxies have lost some phones' last reports";
      case SETTLING -> "it has been sound for less than a carry";
      case FALLEN ->
          "many of its phones have gone at once, and about " + source.phones() + " are left";
      case FLEETING -> "so many of its phones report only briefly that the proxies forget them";
      case OUTDATED -> "a feed of release 0.6.0 or earlier sends some of its rows";
      case UNDECLARED -> "it does not say how many reports it received";
    };
  }

  /** What the operator can do about a rule. It holds no figure, so it can be a metric's label. */
  public static String remedy(String source, SourceRule rule) {
    String set = "'throng source set " + source;
    return switch (rule) {
      case REFUSED -> "Mend the rows whose verdict is invalid, late or future.";
      case DELAYED ->
          "Let the feed catch up, check its clocks, or raise carry and run "
              + set
              + " max-delay=TIME'.";
      case LOST -> "Check the feed's links to the proxies.";
      case SILENT ->
          "Start its feed again, or run 'throng source retire "
              + source
              + "' if it is gone for good.";
      case HOLE ->
          "Wait up to a carry. If it sends in batches, raise carry and run "
              + set
              + " max-delay=TIME'.";
      case NOT_STANDING ->
          "That passes once every phone has reported. If it lasts, run 'throng set carry=TIME'.";
      case OUTDATED -> "Upgrade its feeds.";
      case CARRY_TOO_SHORT, LAPSED, FLEETING ->
          "Raise carry, up to 1h, with 'throng set carry=TIME'.";
      case UNPLACED -> "Send finer fixes, or raise its feed's --max-error.";
      case NO_FIX -> "Raise carry, or leave out the phones that never have a fix.";
      case MIN_PHONES -> "Look for a loss upstream, or run " + set + " min-phones=N'.";
      case SHED -> "Add proxies, or memory.";
      case TABLE_LOST, SETTLING -> "Wait up to a carry.";
      case FALLEN ->
          "Look for a loss upstream. If they are gone for good, wait, or run 'throng source retire "
              + source
              + "' to start anew.";
      case UNDECLARED -> "Add 'received' to its JSON bodies.";
    };
  }

  private static String percent(double share) {
    return String.format(Locale.ROOT, share < 0.1 ? "%.1f%%" : "%.0f%%", 100 * share);
  }
}
