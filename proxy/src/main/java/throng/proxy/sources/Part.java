package throng.proxy.sources;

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
 * @param spare it has not taken over from another part
 * @param ended its recording has, under the feed clock
 * @param delayed the share of its last rows that was delayed, if that was too many; else 0
 * @param handover the one to this part that is still being watched
 */
public record Part(
    PartId id,
    @Nullable First first,
    @Nullable Rhythm rhythm,
    @Nullable Long declaredMillis,
    boolean kept,
    boolean spare,
    boolean ended,
    double delayed,
    @Nullable Handover handover) {

  /** When the first row came, and the oldest time among the first rows. */
  public record First(long arrivalMillis, long timeMillis) {}

  /**
   * An unnamed run has stopped beside a newer one, which may be its successor or a neighbour.
   *
   * @param from the part as it was then
   * @param phones if the source has fewer in some epoch {@code through} that one, it was a
   *     neighbour. Under a long carry, they are those that report.
   */
  public record Handover(Part from, long phones, long through) {}

  static Part unheard(PartId id) {
    return new Part(id, null, null, null, false, true, false, 0, null);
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
    return new Part(id, first, rhythm, declaredMillis, kept, spare, now, delayed, handover);
  }

  Part asKept() {
    return new Part(id, first, rhythm, declaredMillis, true, spare, ended, delayed, handover);
  }

  Part withHandover(@Nullable Handover other) {
    return new Part(id, first, rhythm, declaredMillis, kept, spare, ended, delayed, other);
  }
}
