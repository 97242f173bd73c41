package throng.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a source stood in the newest decided epoch. Its feeds and the operator hear this; storage and
 * partners never do.
 *
 * @param epoch {@link Epochs#NONE} if no epoch has judged the source
 * @param complete null if that is not known
 * @param phones how many it has, as held back
 * @param neededCarryMillis a carry that would do, if the present one is too short; else 0
 * @param failures why it is not complete
 * @param unnamedFeeds how many of its running feeds name no part
 */
public record SourceStatus(
    String name,
    long epoch,
    @Nullable Boolean complete,
    long phones,
    int parts,
    long maxDelayMillis,
    long neededCarryMillis,
    List<Failure> failures,
    int unnamedFeeds) {

  /**
   * A broken rule.
   *
   * @param part its index, or {@link #WHOLE}
   * @param share of the rows or phone time that the rule is about; NaN for a rule with no share
   */
  public record Failure(SourceRule rule, int part, double share) {
    /** For a rule about the whole source, or a part that has no index. */
    public static final int WHOLE = -1;
  }

  public SourceStatus {
    failures = List.copyOf(failures);
  }

  /** Of a source whose feeds all name their parts. */
  public SourceStatus(
      String name,
      long epoch,
      @Nullable Boolean complete,
      long phones,
      int parts,
      long maxDelayMillis,
      long neededCarryMillis,
      List<Failure> failures) {
    this(name, epoch, complete, phones, parts, maxDelayMillis, neededCarryMillis, failures, 0);
  }

  /** Without the rules that a feed of some cluster version can't read. */
  public SourceStatus inVersion(int version) {
    List<Failure> known = failures.stream().filter(each -> each.rule().since() <= version).toList();
    return new SourceStatus(
        name,
        epoch,
        complete,
        phones,
        parts,
        maxDelayMillis,
        neededCarryMillis,
        known,
        unnamedFeeds);
  }

  /** In the order of their declaration. */
  public List<SourceRule> brokenRules() {
    return failures.stream().map(Failure::rule).distinct().sorted().toList();
  }

  public List<Failure> failures(SourceRule rule) {
    return failures.stream().filter(failure -> failure.rule() == rule).toList();
  }

  /** Of a source that no epoch has judged. */
  public static SourceStatus unjudged(Source source) {
    return new SourceStatus(
        source.name(), Epochs.NONE, null, 0, 0, source.maxDelayMillis(), 0, List.of());
  }
}
