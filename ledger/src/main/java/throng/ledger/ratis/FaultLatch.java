package throng.ledger.ratis;

import com.google.common.base.Throwables;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The first reason why a {@link RaftMember} must stop. Any thread may give one. */
final class FaultLatch {
  static final String FOREIGN_LOG = "its log is of a history that the others have lost";

  enum Remedy {
    /** Check the folder, and start again through the gate. */
    RESTART,
    /** Forget the log and all that was applied from it, and start again. */
    FORGET,
    /** None that the ledger can try. */
    HALT
  }

  record Fault(String reason, Remedy remedy) {}

  private final AtomicReference<@Nullable Fault> first = new AtomicReference<>();

  void stop(String reason, Remedy remedy) {
    first.compareAndSet(null, new Fault(reason, remedy));
  }

  void stop(String what, Throwable cause) {
    stop(describe(what, cause), Remedy.RESTART);
  }

  @Nullable Fault first() {
    return first.get();
  }

  static String describe(String what, Throwable failure) {
    Throwable root = Throwables.getRootCause(failure);
    return what + ": " + Objects.requireNonNullElse(root.getMessage(), root.toString());
  }
}
