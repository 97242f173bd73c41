package throng.proxy.sources;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import throng.model.SourceStatus.Failure;
import throng.proxy.wire.SourceNews.PartId;

/**
 * One part of a source, as of one epoch.
 *
 * @param first its first rows; null until it has had any
 * @param rhythm null until then, too
 * @param declaredMillis the end of the last epoch that a run declared it for; null if none has
 * @param kept it has been part of a complete or lasting source past its probation, so it is waited
 *     for if it stops
 * @param spare it has stopped, and its source has had as many rows without it. Before its first
 *     row: its source may never have needed it.
 * @param ended its recording has, under the feed clock
 * @param closed its runs have said that they are done; never before cluster version 6
 * @param relieving its source did not grow when it began, so it may be about to replace a run
 * @param delayed the share of its last rows that was delayed, if that was too many; else 0
 * @param handover null unless it has stopped, and {@link StoppedParts} may drop it
 */
public record Part(
    PartId id,
    @Nullable First first,
    @Nullable Rhythm rhythm,
    @Nullable Long declaredMillis,
    boolean kept,
    boolean spare,
    boolean ended,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean closed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean relieving,
    double delayed,
    @Nullable Handover handover) {

  /** When the first row came, and the oldest time among the first rows. */
  public record First(long arrivalMillis, long timeMillis) {}

  /**
   * Whether a stopped part's phones go to others is decided in the epoch {@code through}.
   *
   * @param from the part. Release 0.5.0 reads this during an upgrade.
   * @param phones until then, how many the source should have; afterwards, how many it lacked
   * @param terms null before cluster version 6
   */
  public record Handover(
      Part from,
      long phones,
      long through,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Terms terms) {
    boolean isOpenIn(EpochFacts facts) {
      return through > facts.previous();
    }
  }

  /**
   * What it takes to replace a stopped part.
   *
   * @param feeds so many parts must run
   * @param restart the next run of its source has taken its place, unless that is another town's
   * @param counted the source's phones with this part's. Any more are growth.
   * @param wanted once most of its phones have proved to be back, the balance at which all are;
   *     else 0
   * @param doubtThrough the rest may have switched off, and are forgotten after this epoch; else 0
   */
  public record Terms(int feeds, boolean restart, long counted, long wanted, long doubtThrough) {}

  static Part unheard(PartId id) {
    return new Part(id, null, null, null, false, true, false, false, false, 0, null);
  }

  static Part forgotten(PartId id) {
    return new Part(id, null, null, null, false, false, false, false, false, 0, null);
  }

  /** What the operator calls it. */
  int index() {
    return id.named() ? (int) id.id() : Failure.WHOLE;
  }

  /** Whether it may be a JSON client's. */
  boolean requests() {
    return id.named() || id.id() == PartId.REQUESTS;
  }

  Part withEnded(boolean now) {
    return new Part(
        id, first, rhythm, declaredMillis, kept, spare, now, closed, relieving, delayed, handover);
  }

  Part asKept() {
    return new Part(
        id,
        first,
        rhythm,
        declaredMillis,
        true,
        spare,
        ended,
        closed,
        relieving,
        delayed,
        handover);
  }

  Part running() {
    return as(id);
  }

  Part as(PartId name) {
    return new Part(
        name, first, rhythm, declaredMillis, kept, spare, ended, closed, relieving, delayed, null);
  }

  @Nullable Terms terms() {
    return handover == null ? null : handover.terms;
  }

  Part handingOver(boolean nowSpare, long phones, long through, @Nullable Terms terms) {
    Handover next = new Handover(running(), phones, through, terms);
    return new Part(
        id, first, rhythm, declaredMillis, kept, nowSpare, ended, closed, relieving, delayed, next);
  }

  /** With the past of an older part, whose phones it has. */
  Part continuing(Part old, Rhythm both) {
    return new Part(
        id,
        old.first,
        both,
        declaredMillis,
        kept || old.kept,
        false,
        ended,
        closed,
        false,
        delayed,
        null);
  }
}
