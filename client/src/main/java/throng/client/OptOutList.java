package throng.client;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.client.ids.PhoneHash;
import throng.model.IdKind;

/**
 * The phones that a file of opt-outs names, as that file changes.
 *
 * <p>A list that is cut off between two lines looks like a shorter one. So a phone is taken off
 * only by a list that says it is whole, with a last line {@code # end}. A reading stands only while
 * its {@link ListLease} holds. One thread polls, and any may ask.
 */
public final class OptOutList {
  /** How often to {@link #poll}. */
  public static final long POLL_MILLIS = 500;

  /** For so many polls, a file that is being replaced may be missing, or its writer may pause. */
  private static final int PATIENCE_POLLS = 6;

  private static final long WAIT_MILLIS = 10;

  /** A sender gives up once it has waited this often for a reading that gets no further. */
  private static final int MAX_IDLE_WAITS = 3000;

  /** The number of matches is told at most once in so many polls, which is a minute. */
  private static final int MATCHES_POLLS = 120;

  /** While it is read anew, a name takes 26 bytes. So the list gets a quarter of the heap. */
  static final long MAX_NAMES = Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 96);

  private final Path file;
  private final Supplier<PhoneHash> hash;
  private final Consumer<String> notes;
  private final LongSupplier clock;
  private final ListLease lease;
  private volatile @Nullable ListedPhones names;
  private volatile @Nullable String problem;

  /** The file as the last poll saw it, and as it was when it was last read at rest. */
  private @Nullable Stamp seen;

  private @Nullable Stamp taken;
  private int quietPolls;
  private int failedPolls;
  private long polls;
  private long matchesTold = -1;

  /** A file that has a bad line is not read again, since each reading may take many seconds. */
  private @Nullable Faulty faulty;

  /** Under another kind of id, the same file is another list. */
  private record Stamp(@Nullable Object key, long size, FileTime modified, PhoneHash hash) {}

  private record Faulty(Stamp stamp, IllegalArgumentException fault) {}

  /**
   * {@code notes} hears of each reading, and of how many names have matched, in words that name no
   * phone. {@code clock} gives Unix milliseconds.
   */
  public OptOutList(
      Path file, Supplier<PhoneHash> hash, Consumer<String> notes, LongSupplier clock) {
    this.file = file;
    this.hash = hash;
    this.notes = notes;
    this.clock = clock;
    lease = new ListLease(clock);
    problem = "the opt-out list " + file + " has yet to be read";
  }

  /** Why no report may be sent now, if none may. */
  public Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  /** Who has opted out. Empty while there is a {@link #problem}, or the file may say otherwise. */
  public Optional<ListedPhones> current() {
    return lease.holds() && problem == null ? Optional.of(latest()) : Optional.empty();
  }

  /** The last reading, however old, unless there is a {@link #problem}. */
  public Optional<ListedPhones> lastSound() {
    return problem == null ? Optional.of(latest()) : Optional.empty();
  }

  /** The last reading, of which there must be one. */
  private ListedPhones latest() {
    return Objects.requireNonNull(names);
  }

  /** Waits for the {@link #current} names. Throws an {@link UncheckedIOException} on a problem. */
  ListedPhones await() {
    long progressAt = 0;
    for (int idle = 0; !lease.holds(); idle++) {
      if (progressAt != lease.progressAt()) {
        progressAt = lease.progressAt();
        idle = 0;
      }
      String why = idle < MAX_IDLE_WAITS ? problem : unreadable("its disk does not answer");
      if (why != null) {
        throw new UncheckedIOException(why, new IOException(why));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(WAIT_MILLIS));
    }
    return latest();
  }

  /** Returns once the list is read, and then polls on a thread of its own until a future ends. */
  @SuppressWarnings("FutureReturnValueIgnored") // A poll throws nothing.
  void watchUntil(CompletableFuture<?> end) throws IOException {
    for (poll(); problem != null; poll()) {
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
    thread.scheduleWithFixedDelay(this::poll, POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
    end.whenComplete((done, failure) -> thread.shutdown());
  }

  /** Says how many of the names have matched a report, unless that was said already. */
  synchronized void tellMatches() {
    ListedPhones now = latest();
    long matches = now.matches();
    if (matches != matchesTold) {
      matchesTold = matches;
      notes.accept(
          "%s of the %s phones in %s have reported, and were left out"
              .formatted(matches, now.phones().size(), file));
    }
  }

  /** Reads the file if it has changed, which can take seconds. */
  public void poll() {
    lease.begin();
    try {
      boolean current = refresh();
      failedPolls = 0;
      if (current) {
        problem = null;
        lease.renew();
        if (++polls % MATCHES_POLLS == 0) {
          tellMatches();
        }
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      lease.end();
      if (++failedPolls >= PATIENCE_POLLS || names == null) {
        problem = unreadable(String.valueOf(e.getMessage()));
      }
    }
  }

  private String unreadable(String why) {
    return "the opt-out list %s can't be read: %s".formatted(file, why);
  }

  /** Returns whether the names now include all that the file had when this poll began. */
  private boolean refresh() throws IOException {
    Stamp stamp = stamp();
    boolean justChanged = failedPolls == 0 && Objects.equals(seen, taken);
    quietPolls = stamp.equals(seen) ? Math.min(PATIENCE_POLLS, quietPolls + 1) : 0;
    seen = stamp;
    ListedPhones before = names;
    if (before == null) {
      long age = clock.getAsLong() - stamp.modified.toMillis();
      if (quietPolls == PATIENCE_POLLS || age >= PATIENCE_POLLS * POLL_MILLIS) {
        readFirst(stamp);
      }
    } else if (!stamp.equals(taken)) {
      if (justChanged) {
        lease.awaitReading();
        return false;
      }
      readAgain(stamp, before);
    }
    return names != null;
  }

  /** There is no earlier list to fall back on, so this one must say that it is not cut off. */
  private void readFirst(Stamp stamp) throws IOException {
    OptOutFile list = read(stamp, false);
    if (!list.whole()) {
      throw new IOException("it may be cut off. If it is whole, make its last line '# end'");
    }
    if (stamp.equals(stamp())) {
      taken = stamp;
      use(list, new long[0], stamp);
    }
  }

  private void readAgain(Stamp stamp, ListedPhones before) throws IOException {
    OptOutFile list = read(stamp, quietPolls == 0);
    boolean atRest = quietPolls > 0 && stamp.equals(stamp());
    if (atRest && list.whole()) {
      use(list, new long[0], stamp);
    } else {
      use(list, before.phones().without(list.phones()), stamp);
    }
    taken = atRest ? stamp : null;
  }

  private void use(OptOutFile list, long[] dropped, Stamp stamp) {
    ListedPhones next = new ListedPhones(list.phones().with(dropped), stamp.hash.kind());
    Optional.ofNullable(names).ifPresent(next::keepMatchesOf);
    names = next;
    notes.accept(
        "%s lists %s phones that have opted out".formatted(file, list.phones().size())
            + (dropped.length == 0
                ? ""
                : ". %s that it no longer lists stay out, until its last line is '# end'"
                    .formatted(dropped.length)));
    lease.progress();
  }

  private OptOutFile read(Stamp stamp, boolean growing) throws IOException {
    if (faulty != null && faulty.stamp.equals(stamp)) {
      throw faulty.fault;
    }
    lease.progress();
    try (InputStream in = Files.newInputStream(file)) {
      OptOutFile list = OptOutFile.read(in, stamp.hash, growing, MAX_NAMES, lease::progress);
      lease.progress();
      return list;
    } catch (IllegalArgumentException fault) {
      faulty = new Faulty(stamp, fault);
      throw fault;
    }
  }

  private Stamp stamp() throws IOException {
    PhoneHash ids = hash.get();
    if (!ids.kind().isStated()) {
      throw new IOException(IdKind.MUST_BE_STATED);
    }
    if (!Files.isReadable(file)) {
      throw new IOException(Files.notExists(file) ? "there is no such file" : "permission denied");
    }
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    if (!attributes.isRegularFile()) {
      throw new IOException("it is not a plain file");
    }
    return new Stamp(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime(), ids);
  }
}
