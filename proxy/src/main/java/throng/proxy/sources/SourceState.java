package throng.proxy.sources;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;

/**
 * A source, as of one epoch.
 *
 * @param certificate that of its feeds; null until one has been heard
 * @param listed whether the catalog has it. If the catalog then lacks it, it has been retired.
 * @param phones as held back
 * @param failures the rules that it fails
 * @param failing whether the tables keep its phones that run out, since those may be missing
 * @param rhythm of all its parts together; null until its first row
 * @param interruption the one that may still keep its phones out
 * @param baseline null until it has been complete
 */
public record SourceState(
    String name,
    @Nullable String certificate,
    boolean listed,
    long phones,
    List<Failure> failures,
    boolean failing,
    Marks marks,
    List<Part> parts,
    @Nullable Rhythm rhythm,
    @Nullable Interruption interruption,
    LostRows lost,
    Attrition attrition,
    Absences absences,
    @Nullable Baseline baseline) {

  /**
   * The epochs from which, or through which, something holds, and some running means.
   *
   * @param largeSince it has had many phones in every epoch since this one
   * @param refusingSince it has refused too many rows in every epoch since this one
   * @param settlingThrough an earlier failure keeps it incomplete through this one
   * @param undeclaredThrough rows that nobody accounted for may stand through this one
   * @param awaitedThrough its phones report in rounds, and the next may come as late as this one
   * @param sizeable it has had enough phones to show, at some time
   * @param missedMillis the rows that never came in about the last carry, as time of its whole flow
   * @param reporting how many phones have had a new report in its last epochs, as held back
   * @param vitalShare at most so many of its last rows would, if lost, have left a phone out
   * @param usual what a {@link Fall} is measured from; null before cluster version 6
   * @param trend null before that version, too
   * @param opening null unless it is new
   * @param reached where its phones were, if it stopped before it was established; also null before
   *     version 6
   */
  public record Marks(
      long largeSince,
      long refusingSince,
      long settlingThrough,
      long undeclaredThrough,
      long awaitedThrough,
      boolean sizeable,
      double missedMillis,
      double reporting,
      double vitalShare,
      @JsonInclude(JsonInclude.Include.NON_NULL) Fall.@Nullable Usual usual,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Trend trend,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Opening opening,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Shares reached) {
    static final Marks NONE =
        new Marks(
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            Long.MIN_VALUE,
            Long.MIN_VALUE,
            Long.MIN_VALUE,
            false,
            0,
            0,
            0,
            null,
            null,
            null,
            null);
  }

  static SourceState unheard(String name, @Nullable String certificate, boolean listed) {
    return new SourceState(
        name,
        certificate,
        listed,
        0,
        List.of(),
        false,
        Marks.NONE,
        List.of(),
        null,
        null,
        LostRows.NONE,
        Attrition.NONE,
        Absences.NONE,
        null);
  }

  /** Null if nobody knows. */
  public @Nullable Boolean complete() {
    if (failures.stream().anyMatch(each -> !each.rule().onlyDoubts())) {
      return false;
    }
    return failures.isEmpty() ? true : null;
  }

  /**
   * Whether all the ground that it serves is incomplete. Unplaced and lapsed phones have their own
   * ground.
   */
  boolean lacksPhones() {
    return failures.stream()
        .map(Failure::rule)
        .anyMatch(
            rule -> !rule.onlyDoubts() && rule != SourceRule.UNPLACED && rule != SourceRule.LAPSED);
  }

  boolean fails(SourceRule rule) {
    return failures.stream().anyMatch(each -> each.rule() == rule);
  }

  /** Whether it has a fault, or an interruption that may yet prove to be one. */
  boolean troubled() {
    return interruption != null || failures.stream().anyMatch(SourceState::isFault);
  }

  /** Whether phones went with a stopped part, though they may have switched off. */
  boolean awaitsPhones() {
    return fails(SourceRule.FALLEN) && parts.stream().anyMatch(part -> part.handover() != null);
  }

  /** Whether a failure loses reports, and is not about how often phones send them, or how well. */
  static boolean isFault(Failure failure) {
    return switch (failure.rule()) {
      case NOT_STANDING, CARRY_TOO_SHORT, LAPSED, UNPLACED, UNDECLARED, FALLEN -> false;
      default -> true;
    };
  }

  SourceState ended() {
    return with(failures, parts.stream().map(part -> part.withEnded(true)).toList());
  }

  SourceState alsoFailing(Failure failure) {
    return with(Stream.concat(failures.stream(), Stream.of(failure)).toList(), parts);
  }

  private SourceState with(List<Failure> broken, List<Part> all) {
    return new SourceState(
        name,
        certificate,
        listed,
        phones,
        broken,
        failing,
        marks,
        all,
        rhythm,
        interruption,
        lost,
        attrition,
        absences,
        baseline);
  }

  boolean wantsCensus(long epoch, long epochMillis, long allPhones) {
    if (parts.stream()
        .anyMatch(part -> part.handover() != null && part.handover().through() >= epoch)) {
      return true;
    }
    if (!listed
        && (marks.reached() == null || marks.reached().stale(epoch, epochMillis, phones, allPhones))
        && marks.sizeable()) {
      return true;
    }
    if (baseline != null && baseline.shares() != null) {
      return baseline.epoch() == epoch - 1
          ? baseline.shares().stale(epoch, epochMillis, baseline.phones(), allPhones)
          : phones > 0;
    }
    return rhythm != null
        && marks.settlingThrough() < epoch
        && !fails(SourceRule.CARRY_TOO_SHORT)
        && !fails(SourceRule.SILENT);
  }
}
