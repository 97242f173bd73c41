package throng.cli.feed;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import throng.model.Epochs;

/** A recording's times can be read in two ways, and only its operator knows which is true. */
final class TimeInDoubt extends Exception {
  private static final long serialVersionUID = 1;

  /** What it covers if the doubted clocks are right. */
  final transient Span whole;

  /** What it covers if they are wrong; empty if that is not known. */
  final transient Span narrow;

  /** Time can pass through this, and lose no row by either reading. It may be empty. */
  final transient Span safe;

  TimeInDoubt(String cause, Span whole, Span narrow, Span safe) {
    super(cause);
    this.safe = safe;
    this.whole = whole;
    this.narrow = narrow;
  }

  /** Names the cause, and the commands that settle it, given the arguments that were typed. */
  String advice(List<String> typed, FeedOptions options, Epochs epochs) {
    String command =
        "throng " + typed.stream().map(TimeInDoubt::quoted).collect(Collectors.joining(" "));
    Function<Span, String> stating =
        span ->
            command
                + (options.from == null ? " --from " + epochs.start(span.first()) : "")
                + (options.to == null ? " --to " + epochs.start(span.last() + 1) : "");
    return "the recording's time is in doubt, so no epoch in doubt was closed: "
        + getMessage()
        + (narrow.isEmpty() ? "" : "\nIf those clocks are wrong, run: " + stating.apply(narrow))
        + "\nIf the times are true, run: "
        + stating.apply(whole);
  }

  private static String quoted(String word) {
    return word.matches("[\\w./:=+,@-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
