package throng.proxy.sources;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.SourceNames;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;

/**
 * A source, as of one epoch.
 *
 * @param certificate that of its feeds; null until one has been heard
 * @param listed whether the catalog has it. If the catalog then lacks it, it has been retired.
 * @param phones as held back
 * @param failures the rules that it fails
 * @param senders in order of their ids
 * @param rhythm of all of them together; null until its first good row
 * @param usual what a {@link Fall} is measured from
 */
public record SourceState(
    String name,
    @Nullable String certificate,
    boolean listed,
    long phones,
    List<Failure> failures,
    @JsonSerialize(using = PackedSenders.Serializer.class)
        @JsonDeserialize(using = PackedSenders.Deserializer.class)
        List<Sender> senders,
    @Nullable Rhythm rhythm,
    Marks marks,
    Turnover turnover,
    Fall.@Nullable Usual usual,
    Absences absences) {

  /**
   * The times from which, or through which, something holds, in Unix milliseconds, or 0.
   *
   * @param heardMillis its last row of any kind came then
   * @param parts how many its runs last said that it has
   * @param unheardSince some of those has had no sender since then
   * @param restored the catalog knew it and the ledger did not, and such a part has had records
   * @param held a rule that it fails through {@code heldThrough}, while its tables fill again
   * @param undeclaredThrough rows that nobody accounted for may stand through then
   * @param leftOut about the most rows of an epoch that were lately outside or excluded
   * @param strangers its unknown phones, over the last epochs in which they were most that reported
   * @param bornMillis its first good row came about then; 0 if that was before cluster version 8
   */
  public record Marks(
      long heardMillis,
      int parts,
      long unheardSince,
      boolean restored,
      @Nullable SourceRule held,
      long heldThrough,
      long undeclaredThrough,
      long leftOut,
      long strangers,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long bornMillis) {
    /** See {@link throng.client.wire.FeedProtocol.View#lostTables}. */
    public long lostTables() {
      return held == SourceRule.TABLE_LOST ? heldThrough : 0;
    }
  }

  static SourceState unheard(String name, @Nullable String certificate, boolean listed) {
    Marks marks = new Marks(0, 0, 0, certificate != null, null, 0, 0, 0, 0, 0);
    return new SourceState(
        name,
        certificate,
        listed,
        0,
        List.of(),
        List.of(),
        null,
        marks,
        Turnover.NONE,
        null,
        Absences.NONE);
  }

  /** Null if nobody knows. */
  public @Nullable Boolean complete() {
    if (failures.stream().anyMatch(each -> !each.rule().onlyDoubts())) {
      return false;
    }
    return failures.isEmpty() ? true : null;
  }

  int number() {
    return SourceNames.number(name);
  }

  boolean fails(SourceRule rule) {
    return failures.stream().anyMatch(each -> each.rule() == rule);
  }

  /** Whether it loses reports, which is not about how often phones send them, or how well. */
  boolean faulty() {
    return failures.stream()
        .anyMatch(
            each ->
                switch (each.rule()) {
                  case NOT_STANDING, CARRY_TOO_SHORT, LAPSED, UNPLACED -> false;
                  default -> !each.rule().onlyDoubts();
                });
  }

  /** With its recording at an end. */
  SourceState ended() {
    List<Sender> closed = senders.stream().map(Sender::asClosed).toList();
    return with(senders instanceof PackedSenders ? PackedSenders.of(closed) : closed);
  }

  SourceState with(List<Sender> others) {
    return new SourceState(
        name,
        certificate,
        listed,
        phones,
        failures,
        others,
        rhythm,
        marks,
        turnover,
        usual,
        absences);
  }
}
