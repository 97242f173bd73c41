package throng.cli.feed;

import java.io.IOException;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.client.Feed;
import throng.model.Epochs;
import throng.model.SourceAdvice;
import throng.model.SourceRule;
import throng.model.SourceStatus;

/** Tells the user of {@code feed} when its source is not complete, and why. */
final class SourceWatcher {
  /** Every source starts with these, so they are told only if they outlast its start. */
  private static final Set<SourceRule> OF_A_START =
      EnumSet.of(SourceRule.SETTLING, SourceRule.NOT_STANDING);

  private static final double MOST = 0.5;

  private final Consumer<String> notes;
  private final Set<SourceRule> told = EnumSet.noneOf(SourceRule.class);
  private long first = Epochs.NONE;
  private long toldCarryMillis;
  private @Nullable SourceStatus last;

  /** Why most phones went uncounted, unless the source has been complete since. */
  private @Nullable String mostlyUncounted;

  SourceWatcher(Consumer<String> notes) {
    this.notes = notes;
  }

  void watch(Feed feed) {
    // A carry to fill the phone tables, and another to be sound for.
    feed.onSource(
        source ->
            heard(source, 2 * (feed.rules().carryMillis() / feed.parameters().epochMillis() + 1)));
  }

  /**
   * Each rule is told once, until the source has been complete again.
   *
   * @param startEpochs how long a source with nothing wrong may take to become complete
   */
  synchronized void heard(SourceStatus source, long startEpochs) {
    if (source.epoch() == Epochs.NONE) {
      return;
    }
    first = first == Epochs.NONE ? source.epoch() : first;
    if (source.neededCarryMillis() > toldCarryMillis) {
      toldCarryMillis = source.neededCarryMillis();
      told.remove(SourceRule.CARRY_TOO_SHORT);
    }
    if (last == null || source.unnamedFeeds() > last.unnamedFeeds()) {
      SourceAdvice.ofUnnamedFeeds(source).ifPresent(notes);
    }
    last = source;
    if (Boolean.TRUE.equals(source.complete())) {
      if (!told.isEmpty()) {
        notes.accept("source " + source.name() + " is complete");
      }
      told.clear();
      mostlyUncounted = null;
    }
    boolean starting = source.epoch() - first <= startEpochs;
    for (SourceRule rule : source.brokenRules()) {
      // The source was silent because this run had yet to begin.
      boolean expected = OF_A_START.contains(rule) || rule == SourceRule.SILENT;
      if (!(starting && expected) && rule != SourceRule.SETTLING && told.add(rule)) {
        notes.accept(SourceAdvice.line(source, rule));
      }
    }
    if (source.failures(SourceRule.CARRY_TOO_SHORT).stream()
        .anyMatch(each -> each.share() > MOST)) {
      mostlyUncounted = SourceAdvice.line(source, SourceRule.CARRY_TOO_SHORT);
    }
  }

  /** As the run's last epoch left it. */
  synchronized Optional<SourceStatus> last() {
    return Optional.ofNullable(last);
  }

  /** Throws if most of the run's phones could not be counted. */
  synchronized void check() throws IOException {
    if (mostlyUncounted != null) {
      throw new IOException("most phones could not be counted: " + mostlyUncounted);
    }
  }
}
