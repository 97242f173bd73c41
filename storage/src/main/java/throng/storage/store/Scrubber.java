package throng.storage.store;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.net.loop.Loop;
import throng.storage.common.BoundedExecutor;
import throng.storage.common.StorageErrors;
import throng.storage.disk.DamageListener;

/**
 * Reads files back to find damage: all of them slowly in turn, first those that have just been
 * written, and any one at once if asked.
 */
public final class Scrubber {
  /** 8 GB, a server's share of 92 days of 4 million phones, take about nine hours. */
  private static final long BYTES_PER_MILLI = 250;

  private static final long BETWEEN_FILES_MILLIS = 100;
  private static final long BETWEEN_PASSES_MILLIS = 20_000;

  /** Slowing down for many files never makes a pass longer than this. */
  private static final long LONGEST_PASS_MILLIS = 9 * 3_600_000;

  /**
   * How to check one file.
   *
   * @param read runs off the loop, and returns the bytes that it read
   * @param conclude runs on the loop afterwards, with the failure of {@code read} if it had one
   */
  record Check(Callable<Long> read, Consumer<@Nullable Throwable> conclude) {
    static final Check NOTHING = new Check(() -> 0L, failure -> {});
  }

  private record Outcome(long bytes, @Nullable Throwable failure) {}

  private final Loop loop;
  private final LocalStore store;
  private final BoundedExecutor workers;
  private final Deque<StoredFile> pass = new ArrayDeque<>();
  private final WriteTimes writeTimes;
  private final Set<StoredFile> written = new LinkedHashSet<>();
  private final Map<StoredFile, CompletableFuture<Long>> urgent = new HashMap<>();

  /** The files whose last check met an error that may pass. */
  private final Map<StoredFile, Throwable> unreadable = new LinkedHashMap<>();

  private long betweenFilesMillis;

  public Scrubber(Loop loop, LocalStore store, WriteTimes writeTimes) {
    this.writeTimes = writeTimes;
    this.loop = loop;
    this.store = store;
    this.workers = new BoundedExecutor(loop, 1);
  }

  public void start() {
    loop.schedule(BETWEEN_PASSES_MILLIS, this::startPass);
    findWritten();
  }

  public Optional<String> problem() {
    return unreadable.entrySet().stream()
        .findFirst()
        .map(
            error ->
                error.getValue() instanceof ForeignFileException mismatch
                    ? "replacing a file: " + mismatch.getMessage()
                    : "can't open or read %s: %s"
                        .formatted(error.getKey().path(store.disk().folder()), error.getValue()));
  }

  List<StoredFile> unreadable() {
    return List.copyOf(unreadable.keySet());
  }

  /** Those of the {@link #unreadable} files that could not even be opened. */
  List<StoredFile> unopened() {
    return List.copyOf(Maps.filterValues(unreadable, DamageListener::isInconclusive).keySet());
  }

  /** Checks the file that holds a copy, ahead of its turn. */
  public CompletableFuture<Long> checkCopy(long span, int partition) {
    return check(store.blockStore().fileOf(span, partition));
  }

  /** Checks the file of a copy that could not be read. */
  public void suspect(long span, int partition, Throwable failure) {
    if (!DamageListener.isInconclusive(failure)) {
      store.blockStore().readFailed(span, partition, failure);
    }
    checkCopy(span, partition);
  }

  /** Checks the file of manifests that could not be read. */
  public void suspectManifests(long span) {
    check(store.chain().files().fileOf(span));
  }

  /** Checks a file ahead of its turn. */
  public CompletableFuture<Long> check(StoredFile file) {
    CompletableFuture<Long> checking = urgent.get(file);
    if (checking == null) {
      checking = run(file);
      urgent.put(file, checking);
      loop.when(checking, bytes -> urgent.remove(file), refused -> urgent.remove(file));
    }
    return checking;
  }

  private void findWritten() {
    List<StoredFile> files =
        StoredFile.inUse(store).stream().filter(StoredFile::isFinished).toList();
    loop.when(
        loop.offload(() -> writeTimes.written(files, store.disk().folder())),
        found -> {
          written.addAll(found);
          loop.schedule(StoredFile.betweenLooksMillis(files), this::findWritten);
        },
        failure -> loop.schedule(StoredFile.betweenLooksMillis(files), this::findWritten));
  }

  private void startPass() {
    pass.addAll(StoredFile.inUse(store));
    // A millisecond for each file, so that a server with months of history seldom wakes.
    long slowed = Math.min(pass.size(), LONGEST_PASS_MILLIS / Math.max(1, pass.size()));
    betweenFilesMillis = Math.max(BETWEEN_FILES_MILLIS, slowed);
    checkNext();
  }

  private void checkNext() {
    if (pass.isEmpty()) {
      loop.schedule(BETWEEN_PASSES_MILLIS, this::startPass);
    } else {
      StoredFile file = written.isEmpty() ? pass.remove() : written.iterator().next();
      written.remove(file);
      loop.when(run(file), this::restAfter, refused -> restAfter(0));
    }
  }

  private void restAfter(long bytes) {
    loop.schedule(Math.max(betweenFilesMillis, bytes / BYTES_PER_MILLI), this::checkNext);
  }

  private CompletableFuture<Long> run(StoredFile file) {
    Check check = file.check(store);
    return workers
        .run(() -> attempt(check))
        .thenApply(
            outcome -> {
              unreadable.remove(file);
              if (outcome.failure != null && DamageListener.mayPass(outcome.failure)) {
                unreadable.put(file, outcome.failure);
                if (DamageListener.isInconclusive(outcome.failure)) {
                  throw StorageErrors.unavailable("can't open a file: " + outcome.failure);
                }
              }
              check.conclude.accept(outcome.failure);
              return outcome.bytes;
            });
  }

  private static Outcome attempt(Check check) {
    try {
      return new Outcome(check.read.call(), null);
    } catch (Exception e) {
      return new Outcome(0, e);
    }
  }
}
