package throng.checker.fault;

import java.io.IOException;
import throng.checker.promise.Promise;

/** A broken promise that was seen during a round. It ends the faults. */
final class BrokenPromiseException extends IOException {
  private static final long serialVersionUID = 1;

  private final Promise promise;

  BrokenPromiseException(Promise promise, String message) {
    super(message);
    this.promise = promise;
  }

  Promise promise() {
    return promise;
  }
}
