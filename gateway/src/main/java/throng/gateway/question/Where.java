package throng.gateway.question;

import throng.index.area.Area;

/** The ground that a question is about. */
public sealed interface Where {
  /** An area of the partner's own. */
  record Drawn(Area area) implements Where {}

  /** A place that the operator has named. */
  record Named(String name) implements Where {}
}
