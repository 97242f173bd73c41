package throng.client;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The phones that a file of opt-outs names, as that file changes.
 *
 * <p>A list that is cut off between two lines looks like a shorter one. So a phone is taken off
 * only by a list that says it is whole, with a last line {@code # end}. One thread polls, and any
 * may ask.
 */
public final class OptOutList {
  /** How often to {@link #poll}. */
  public static final long POLL_MILLIS = 500;

  /** For so many polls, a file that is being replaced may be missing, or its writer may pause. */
  private static final int PATIENCE_POLLS = 6;

  /** While it is read anew, a name takes 24 bytes. The list gets a quarter of the heap. */
  private static final long MAX_NAMES = Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 96);

  private final Path file;
  private final PhoneHash hash;
  private final Consumer<String> notes;
  private volatile @Nullable PhoneSet phones;
  private volatile @Nullable String problem;

  /** The file as the last poll saw it, and as it was when it was last read at rest. */
  private @Nullable Stamp seen;

  private @Nullable Stamp taken;
  private int quietPolls;
  private int failedPolls;

  private record Stamp(@Nullable Object key, long size, FileTime modified) {}

  /** {@code notes} hears of each reading, in words that name no phone. */
  public OptOutList(Path file, PhoneHash hash, Consumer<String> notes) {
    this.file = file;
    this.hash = hash;
    this.notes = notes;
    problem = "the opt-out list " + file + " has yet to be read";
  }

  /** Why no report may be sent now, if none may. */
  public Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  /** The hashes of the phones that have opted out, unless there is a {@link #problem}. */
  public Optional<LongPredicate> phones() {
    return problem == null
        ? Optional.of(Objects.requireNonNull(phones)::contains)
        : Optional.empty();
  }

  /** Throws an {@link UncheckedIOException} while there is a {@link #problem}. */
  boolean contains(long phone) {
    String why = problem;
    if (why != null) {
      throw new UncheckedIOException(why, new IOException(why));
    }
    return Objects.requireNonNull(phones).contains(phone);
  }

  /** Returns once the list is read, and then polls on a thread of its own until a future ends. */
  @SuppressWarnings("FutureReturnValueIgnored") // A poll throws nothing.
  void watchUntil(CompletableFuture<?> end) throws IOException {
    for (poll(System.currentTimeMillis()); problem != null; poll(System.currentTimeMillis())) {
      if (failedPolls > 0) {
        throw new IOException(problem);
      }
      try {
        Thread.sleep(POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for " + file);
      }
    }
    ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            new ThreadFactoryBuilder().setNameFormat("opt-outs").setDaemon(true).build());
    thread.scheduleWithFixedDelay(
        () -> poll(System.currentTimeMillis()), POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
    end.whenComplete((done, failure) -> thread.shutdown());
  }

  /** Reads the file if it has changed, which can take seconds. */
  public void poll(long nowMillis) {
    try {
      refresh(nowMillis);
      failedPolls = 0;
      if (phones != null) {
        problem = null;
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      if (++failedPolls >= PATIENCE_POLLS || phones == null) {
        problem = "the opt-out list %s can't be read: %s".formatted(file, e.getMessage());
      }
    }
  }

  private void refresh(long nowMillis) throws IOException {
    Stamp stamp = stamp();
    boolean justChanged = failedPolls == 0 && Objects.equals(seen, taken);
    quietPolls = stamp.equals(seen) ? Math.min(PATIENCE_POLLS, quietPolls + 1) : 0;
    seen = stamp;
    PhoneSet before = phones;
    if (before == null) {
      long age = nowMillis - stamp.modified.toMillis();
      if (quietPolls == PATIENCE_POLLS || age >= PATIENCE_POLLS * POLL_MILLIS) {
        readFirst(stamp);
      }
    } else if (!stamp.equals(taken) && !justChanged) {
      readAgain(stamp, before);
    }
  }

  /** There is no earlier list to fall back on, so this one must say that it is not cut off. */
  private void readFirst(Stamp stamp) throws IOException {
    OptOutFile list = read(false);
    if (!list.ended()) {
      throw new IOException("it may be cut off. If it is whole, add the line '# end' to it");
    }
    if (stamp.equals(stamp())) {
      taken = stamp;
      use(list.phones(), new long[0]);
    }
  }

  private void readAgain(Stamp stamp, PhoneSet before) throws IOException {
    OptOutFile list = read(quietPolls == 0);
    boolean atRest = quietPolls > 0 && stamp.equals(stamp());
    use(list.phones(), atRest && list.whole() ? new long[0] : before.without(list.phones()));
    taken = atRest ? stamp : null;
  }

  private void use(PhoneSet listed, long[] dropped) {
    phones = listed.with(dropped);
    notes.accept(
        "%s lists %s phones that have opted out".formatted(file, listed.size())
            + (dropped.length == 0
                ? ""
                : ". %s that it no longer lists stay out, until its last line is '# end'"
                    .formatted(dropped.length)));
  }

  private OptOutFile read(boolean growing) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return OptOutFile.read(in, hash, growing, MAX_NAMES);
    }
  }

  private Stamp stamp() throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException(Files.notExists(file) ? "there is no such file" : "permission denied");
    }
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    if (!attributes.isRegularFile()) {
      throw new IOException("it is not a plain file");
    }
    return new Stamp(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
  }
}
