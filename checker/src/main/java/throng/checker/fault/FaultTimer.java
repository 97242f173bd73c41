package throng.checker.fault;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import throng.checker.evidence.Message;
import throng.checker.evidence.RunClock;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.protocol.PublishProtocol;

/**
 * Finds a {@link EpochStep} of the next epoch: the early ones by the clock, and the late ones by
 * watching storage's traffic, where the message in question waits until the fault has struck.
 */
final class FaultTimer implements Consumer<Message> {
  /** A stuck cluster sends nothing to aim by. */
  private static final long TIMEOUT_MILLIS = 15_000;

  private static final long FREEZE_SPREAD_MILLIS = 6;

  /** A strike that waits for some more calls of a method. */
  private record Trap(int method, AtomicInteger callsLeft, CompletableFuture<Boolean> sprung) {}

  private final Parameters parameters;
  private final RunClock clock;
  private volatile @Nullable Trap trap;
  private long lastSealed = Epochs.NONE;
  private volatile long sealMillis = 1;

  FaultTimer(Parameters parameters, RunClock clock) {
    this.parameters = parameters;
    this.clock = clock;
  }

  @Override
  public void accept(Message message) {
    if (!message.inbound() || !message.call()) {
      return;
    }
    if (message.method() == PublishProtocol.BLOCKS.id()) {
      noteSeal(message.millis());
    }
    Trap set = trap;
    if (set != null && set.method == message.method() && set.callsLeft.decrementAndGet() == 0) {
      set.sprung.complete(true);
    }
  }

  /** Runs a strike at a step, and returns when it has. */
  void strikeAt(EpochStep step, int storageServers, RandomGenerator random, Runnable strike) {
    Epochs epochs = parameters.epochs();
    long closes = epochs.endMillis(closingAfter(clock.now())) + parameters.graceMillis();
    switch (step) {
      case TAKE -> at(clock.now() + random.nextLong(epochs.lengthMillis()), strike);
      case FREEZE -> at(closes + random.nextLong(FREEZE_SPREAD_MILLIS), strike);
      case DECIDE -> at(closes + random.nextLong(sealMillis), strike);
      case BLOCKS -> before(closes, PublishProtocol.BLOCKS.id(), 1, strike);
      case MANIFEST -> before(closes, PublishProtocol.MANIFEST.id(), 1, strike);
      case ANSWER -> before(closes, PublishProtocol.MANIFEST.id(), storageServers / 2 + 1, strike);
    }
  }

  private long closingAfter(long millis) {
    return parameters.epochs().at(millis - parameters.graceMillis());
  }

  /** Learns how long it takes from an epoch's close to its first block. */
  private synchronized void noteSeal(long millis) {
    long epoch = closingAfter(millis) - 1;
    if (epoch > lastSealed) {
      lastSealed = epoch;
      sealMillis = 1 + millis - parameters.epochs().endMillis(epoch) - parameters.graceMillis();
    }
  }

  private void at(long millis, Runnable strike) {
    clock.sleepUntil(millis);
    strike.run();
  }

  private void before(long closes, int method, int call, Runnable strike) {
    CompletableFuture<Boolean> sprung = new CompletableFuture<>();
    CompletableFuture<Void> struck = sprung.thenRun(strike);
    clock.sleepUntil(closes);
    trap = new Trap(method, new AtomicInteger(call), sprung);
    sprung.completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    struck.join();
  }
}
