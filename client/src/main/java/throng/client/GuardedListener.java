package throng.client;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Keeps what a caller's listener throws, so that it can't break off a parcel's verdicts. */
final class GuardedListener implements VerdictListener {
  private final VerdictListener listener;
  private final AtomicLong late = new AtomicLong();
  private volatile @Nullable Throwable failure;

  GuardedListener(VerdictListener listener) {
    this.listener = listener;
  }

  @Override
  public void onVerdict(
      long tag, long epoch, Verdict verdict, long sentMillis, long answeredMillis) {
    if (verdict == Verdict.LATE) {
      late.incrementAndGet();
    }
    try {
      listener.onVerdict(tag, epoch, verdict, sentMillis, answeredMillis);
    } catch (Throwable e) {
      failure = failure == null ? e : failure;
    }
  }

  /** Counts the verdicts {@code late}, for the {@link LatenessReporter} to take. */
  AtomicLong late() {
    return late;
  }

  boolean failed() {
    return failure != null;
  }

  /** Throws if the listener has. */
  void check() {
    Throwable first = failure;
    if (first != null) {
      throw new IllegalStateException("the verdict listener failed: " + first, first);
    }
  }
}
