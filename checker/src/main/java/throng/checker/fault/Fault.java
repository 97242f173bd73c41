package throng.checker.fault;

import java.io.IOException;
import java.util.Optional;

/** One thing that goes wrong, from its preparation to its repair. The steps come in this order. */
interface Fault {
  /** Does whatever is slow, before the moment is awaited. */
  default void prepare() throws IOException {}

  /** Takes effect at once. It may be called on a relay's thread, while a message waits. */
  void strike() throws IOException;

  /** Does whatever is slow, while the fault lasts. */
  default void follow() throws IOException {}

  /** Ends the fault, and does not wait for the cluster to recover. */
  void heal() throws IOException;

  /** Does what an operator would, when a node is found down during the recovery. */
  default void nurse() throws IOException {}

  /** What this fault has left that the cluster has still to mend, beside what any round demands. */
  default Optional<String> obstacle() {
    return Optional.empty();
  }
}
