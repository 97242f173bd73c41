package throng.ledger.ratis;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.ledger.Ledger;

/** Takes each entry to whoever leads, again if need be, until it is committed or its time is up. */
final class AppendForwarder implements AutoCloseable {
  /** The limit on this member's entries under way, and again on those in the leader's queue. */
  static final int MAX_PENDING_BYTES = 128 << 20;

  /** What an entry counts for beyond its bytes, so that small ones are bounded in number. */
  private static final int ENTRY_WEIGHT = 64 << 10;

  private static final Duration TIME_LIMIT = Duration.ofSeconds(2);
  private static final long SLOWEST_BYTES_PER_MILLI = 8 << 10;
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(25, TimeUnit.MILLISECONDS, Runnable::run);

  private final String name;
  private final Supplier<Optional<RaftMember>> member;
  private final MemberClient peers;
  private final Semaphore pendingRoom = new Semaphore(MAX_PENDING_BYTES);
  private final Semaphore queueRoom = new Semaphore(MAX_PENDING_BYTES);
  private final Set<Append> pending = ConcurrentHashMap.newKeySet();
  private final ExecutorService sender = thread("ledger-append");

  /** Apart from the sender, since Ratis blocks it while the disk is behind. */
  private final ExecutorService writer = thread("ledger-write");

  AppendForwarder(String name, Supplier<Optional<RaftMember>> member, MemberClient peers) {
    this.name = name;
    this.member = member;
    this.peers = peers;
  }

  CompletableFuture<Void> append(byte[] entry) {
    if (entry.length > Ledger.MAX_ENTRY_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "an entry of %d bytes is over the ledger's limit of %d"
                  .formatted(entry.length, Ledger.MAX_ENTRY_BYTES)));
    }
    return within(pendingRoom, entry, () -> new Append(entry).begin());
  }

  /** Puts an entry in this member's own log, which fails unless it leads. */
  CompletableFuture<Void> submit(byte[] entry) {
    return within(
        queueRoom,
        entry,
        () -> CompletableFuture.completedFuture(entry).thenComposeAsync(this::write, writer));
  }

  private CompletableFuture<Void> write(byte[] entry) {
    try {
      RaftMember leader =
          member
              .get()
              .filter(RaftMember::leading)
              .orElseThrow(() -> new IOException(name + " does not lead"));
      return leader.requests().append(entry).thenRun(() -> {});
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static CompletableFuture<Void> within(
      Semaphore room, byte[] entry, Supplier<CompletableFuture<Void>> work) {
    int weight = entry.length + ENTRY_WEIGHT;
    if (!room.tryAcquire(weight)) {
      return CompletableFuture.failedFuture(
          new IOException("the ledger has too many entries under way"));
    }
    return work.get().whenComplete((done, failure) -> room.release(weight)).copy();
  }

  /** One entry. Its fields belong to the sender thread. */
  private final class Append {
    private final byte[] entry;
    private final long deadlineNanos;
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);
    private RaftMember.@Nullable Leader sentTo;
    private volatile String obstacle = "there is no leader";

    Append(byte[] entry) {
      this.entry = entry;
      Duration limit = TIME_LIMIT.plusMillis(entry.length / SLOWEST_BYTES_PER_MILLI);
      this.deadlineNanos = System.nanoTime() + limit.toNanos();
    }

    CompletableFuture<Void> begin() {
      pending.add(this);
      wake();
      return result.whenComplete((done, failure) -> pending.remove(this));
    }

    private void wake() {
      try {
        sender.execute(this::step);
      } catch (RejectedExecutionException closed) {
        fail("it is closed");
      }
    }

    private void step() {
      Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime());
      if (left.isNegative()) {
        fail(obstacle);
      }
      if (result.isDone()) {
        return;
      }
      SOON.execute(this::wake);
      // A paused leader never answers, so a new one gets the entry without waiting for the old.
      member
          .get()
          .flatMap(RaftMember::leader)
          .filter(leader -> attempt.isCompletedExceptionally() || !leader.equals(sentTo))
          .ifPresent(leader -> send(leader, left));
    }

    private void send(RaftMember.Leader leader, Duration left) {
      sentTo = leader;
      obstacle = leader.name() + " did not commit it in time";
      CompletableFuture<?> call =
          leader.name().equals(name) ? submit(entry) : peers.forward(leader.name(), entry, left);
      attempt =
          call.whenComplete(
              (done, failure) -> {
                if (failure == null) {
                  result.complete(null);
                } else {
                  obstacle = FaultLatch.describe(leader.name() + " failed", failure);
                }
              });
    }

    private void fail(String reason) {
      result.completeExceptionally(new IOException("the ledger did not take an entry: " + reason));
    }
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(
        new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build());
  }

  @Override
  public void close() {
    sender.shutdown();
    writer.shutdown();
    pending.forEach(append -> append.fail("it is closed"));
  }
}
