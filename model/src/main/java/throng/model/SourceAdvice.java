package throng.model;

import java.util.List;
import java.util.Locale;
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

  /** One of the {@link #lines}. */
  public static String line(SourceStatus source, SourceRule rule) {
    List<Failure> failures = source.failures(rule);
    double worst = failures.stream().mapToDouble(Failure::share).max().orElse(Double.NaN);
    return "source %s %s (%s%s): %s"
        .formatted(
            source.name(),
            source.complete() == null ? "is not known to be complete" : "is not complete",
            rule.word(),
            parts(source, failures),
            explain(source, rule, Double.isNaN(worst) ? "too many" : percent(worst)));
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

  private static String explain(SourceStatus source, SourceRule rule, String share) {
    String maxDelay = Durations.text(source.maxDelayMillis());
    String set = "'throng source set " + source.name();
    return switch (rule) {
      case REFUSED ->
          ("%s of its rows were refused or skipped. Look at their verdicts, and mend the rows that"
                  + " are invalid, late, future or have no fix.")
              .formatted(share);
      case DELAYED ->
          ("%s of its rows were over %s old when they came. Let the feed catch up, check its"
                  + " phones' clocks, or allow for it with %s max-delay=TIME'.")
              .formatted(share, maxDelay, set);
      case LOST ->
          "%s of the rows that it sent were not tallied. Check its links to the proxies."
              .formatted(share);
      case SILENT ->
          ("its rows have stopped. Start its feed again, or run 'throng source retire %s' if it is"
                  + " gone for good.")
              .formatted(source.name());
      case HOLE ->
          "its rows have a hole in time, so some phones are missing. That passes a carry later; if its producer pauses by design, raise carry, and allow for it with %s max-delay=TIME'."
              .formatted(set);
      case NOT_STANDING ->
          ("%s of its reports are from phones that were not being counted. That passes once every"
                  + " phone has reported; if it lasts, raise carry with 'throng set carry=TIME'.")
              .formatted(share);
      case CARRY_TOO_SHORT ->
          ("its phones report less often than carry allows for, so %s of them are missing. Raise"
                  + " carry with 'throng set carry=TIME'.")
              .formatted(share);
      case MIN_PHONES ->
          ("it has about %d phones, which is under its min-phones. Look for a loss upstream, or"
                  + " lower the limit with %s min-phones=N'.")
              .formatted(source.phones(), set);
      case SHED ->
          "the proxies are overloaded, and have shed some of its phones. Add proxies, or memory.";
      case TABLE_LOST ->
          "the proxies have lost some phones' last reports. That passes a carry after they are well.";
      case SETTLING -> "it has been sound for less than a carry. Wait.";
      case UNDECLARED ->
          "it does not say how many reports it received. Add \"received\" to its JSON bodies.";
    };
  }

  private static String percent(double share) {
    return String.format(Locale.ROOT, share < 0.1 ? "%.1f%%" : "%.0f%%", 100 * share);
  }
}
