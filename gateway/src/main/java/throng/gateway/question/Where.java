package throng.gateway.question;

import org.jspecify.annotations.Nullable;
import throng.index.area.Area;
import throng.model.Place;

/** The ground that a question is about. */
public sealed interface Where {
  /** An area of the partner's own. */
  record Drawn(Area area) implements Where {}

  /**
   * A place that the operator has named.
   *
   * @param standIn if given, the drawing that is counted whenever the caller may not see the real
   *     one
   */
  record Named(String name, @Nullable Place standIn) implements Where {
    public Named(String name) {
      this(name, null);
    }
  }
}
