package throng.storage.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.loop.SlowWrites;
import throng.storage.common.StorageErrors;

/**
 * Makes every change to a server's files: in order, off the loop, and synced before its future
 * completes. Appends to one file that are waiting together share a sync.
 *
 * <p>After an error it refuses to write until a trial write succeeds. A failed sync is never tried
 * again, since the kernel may have dropped the pages: whoever still needs the bytes writes them
 * anew.
 */
public final class DiskWriter {
  static final int MAX_QUEUED_BYTES = 64 << 20;

  private static final long STALLED_MILLIS = 10_000;

  /** Publishing takes six syncs in turn, and a failover leaves it little over a second. */
  private static final long SLOW_SYNC_MILLIS = 200;

  /** After a slow write, the disk is tried again once it has been idle for this long. */
  private static final long RECHECK_MILLIS = 3000;

  private static final int TRIAL_BYTES = 1 << 20;

  /** The JDK copies each transfer through a native buffer of its size, and keeps that buffer. */
  private static final int TRANSFER_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(DiskWriter.class);

  private enum Kind {
    APPEND,
    REPLACE,
    DELETE,
    QUARANTINE,
    TRIAL
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Change(Kind kind, Path file, byte[] bytes, CompletableFuture<Long> done) {}

  private final Loop loop;
  private final StorageFiles folder;
  private final Device device;
  private final ForeignChangeDetector foreign;
  private final Deque<Change> queue = new ArrayDeque<>();

  /** Logs whose names are known to be synced. Only the batch under way touches it. */
  private final Set<Path> linked = new HashSet<>();

  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);
  private long queuedBytes;
  private boolean busy;
  private long busySince;
  private final SlowWrites slowWrites = new SlowWrites(SLOW_SYNC_MILLIS);
  private long idleSince;
  private @Nullable String failure;

  public DiskWriter(Loop loop, StorageFiles folder, Device device) {
    this.device = device;
    this.loop = loop;
    this.folder = folder;
    foreign = new ForeignChangeDetector(folder.root());
  }

  public StorageFiles folder() {
    return folder;
  }

  /** Whether another program has been seen to add, remove or rename files. */
  public boolean hasForeignChanges() {
    if (!busy) {
      foreign.look();
    }
    return foreign.seen();
  }

  public void forgetForeignChanges() {
    foreign.forget();
  }

  /** Completes with the offset at which the bytes begin. */
  public CompletableFuture<Long> append(Path file, byte[] bytes) {
    return submit(Kind.APPEND, file, bytes);
  }

  /** After a crash the file is as it was, or whole. */
  public CompletableFuture<?> replace(Path file, byte[] bytes) {
    return submit(Kind.REPLACE, file, bytes);
  }

  /** Works on a failed disk too, and a file that can't be deleted is found again at a restart. */
  public void delete(Path file) {
    enqueue(new Change(Kind.DELETE, file, new byte[0], new CompletableFuture<>()));
  }

  /** Completes once all the changes asked for so far have been made, or have failed. */
  public CompletableFuture<?> caughtUp() {
    return last.handle((done, failed) -> null);
  }

  /** Completes once a file can be deleted or replaced, and is still in the {@link Quarantine}. */
  public CompletableFuture<?> quarantine(Path file) {
    return submit(Kind.QUARANTINE, file, new byte[0]);
  }

  /** If the disk has failed or was slow, finds out whether that is still so. */
  public void retry() {
    boolean recheck = slowWrites.lastWasSlow() && loop.elapsedMillis() - idleSince > RECHECK_MILLIS;
    if ((failure != null || recheck) && !busy) {
      enqueue(
          new Change(
              Kind.TRIAL, folder.scratch(), new byte[TRIAL_BYTES], new CompletableFuture<>()));
    }
  }

  public Optional<String> problem() {
    if (failure == null && busy && loop.elapsedMillis() - busySince > STALLED_MILLIS) {
      return Optional.of("a disk write has taken over " + STALLED_MILLIS / 1000 + " s");
    }
    return Optional.ofNullable(failure);
  }

  /** A slow disk is still used, so this is no {@link #problem}. */
  public Optional<String> slowness() {
    return slowWrites.problem();
  }

  /** Reads part of a file, on any thread. The length may be a damaged one, from the file itself. */
  public static byte[] read(Path file, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      if (length > channel.size() - offset) {
        throw new EOFException(file + " is cut short");
      }
      byte[] bytes = new byte[length];
      for (int done = 0; done < length; ) {
        int count = channel.read(piece(bytes, done), offset + done);
        if (count < 0) {
          throw new EOFException(file + " is cut short");
        }
        done += count;
      }
      return bytes;
    }
  }

  private CompletableFuture<Long> submit(Kind kind, Path file, byte[] bytes) {
    if (failure != null) {
      return CompletableFuture.failedFuture(StorageErrors.unavailable(failure));
    }
    if (queuedBytes > MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(
          StorageErrors.unavailable("the disk is not keeping up"));
    }
    Change change = new Change(kind, file, bytes, new CompletableFuture<>());
    enqueue(change);
    return change.done;
  }

  private void enqueue(Change change) {
    queue.add(change);
    last = change.done;
    queuedBytes += change.bytes.length;
    startNext();
  }

  private void startNext() {
    if (busy || queue.isEmpty()) {
      return;
    }
    Change first = queue.remove();
    List<Change> batch = new ArrayList<>(List.of(first));
    while (first.kind == Kind.APPEND
        && !queue.isEmpty()
        && queue.element().kind == Kind.APPEND
        && queue.element().file.equals(first.file)) {
      batch.add(queue.remove());
    }
    busy = true;
    busySince = loop.elapsedMillis();
    loop.when(
        loop.offload(() -> apply(batch)),
        offset -> succeeded(batch, offset),
        error -> failed(batch, error));
  }

  private void succeeded(List<Change> batch, long offset) {
    if (batch.get(0).kind != Kind.DELETE) {
      int syncs = batch.get(0).kind == Kind.REPLACE ? 2 : 1;
      slowWrites.took((loop.elapsedMillis() - busySince) / syncs);
    }
    if (batch.get(0).kind == Kind.TRIAL && failure != null) {
      LOG.info("the disk works again");
      failure = null;
    }
    long position = offset;
    for (Change change : batch) {
      change.done.complete(position);
      position += change.bytes.length;
    }
    finish(batch);
  }

  private void failed(List<Change> batch, CallException error) {
    String why = "can't write to disk: " + error.getMessage();
    if (failure == null) {
      LOG.error("{}; taking no more data until it works again", why);
    }
    failure = why;
    batch.forEach(change -> change.done.completeExceptionally(StorageErrors.unavailable(why)));
    finish(batch);
  }

  private void finish(List<Change> batch) {
    batch.forEach(change -> queuedBytes -= change.bytes.length);
    busy = false;
    idleSince = loop.elapsedMillis();
    startNext();
  }

  private long apply(List<Change> batch) throws IOException {
    foreign.look();
    long offset = 0;
    try {
      if (!Files.isDirectory(folder.root())) {
        createFolder(folder.root(), device);
      }
      offset = change(batch);
      return offset;
    } finally {
      // Only an append to a log that was there leaves the folder's names alone.
      if (offset == 0) {
        foreign.ownChange();
      }
    }
  }

  /** Makes a data folder if there is none, and syncs its name. */
  public static void createFolder(Path root, Device device) throws IOException {
    Path parent = Files.createDirectories(root).toAbsolutePath().getParent();
    if (parent != null) {
      device.syncFolder(parent);
    }
  }

  private long change(List<Change> batch) throws IOException {
    Change first = batch.get(0);
    long offset = 0;
    switch (first.kind) {
      case APPEND -> {
        offset = appendAll(first.file, batch);
        if (offset == 0 || !linked.contains(first.file)) {
          linked.remove(first.file);
          device.syncFolder(folder.root());
          linked.add(first.file);
        }
      }
      case REPLACE -> {
        writeScratch(batch);
        Files.move(folder.scratch(), first.file, ATOMIC_MOVE);
        device.syncFolder(folder.root());
      }
      case DELETE -> {
        linked.remove(first.file);
        Files.deleteIfExists(first.file);
      }
      case QUARANTINE -> Quarantine.link(folder, first.file, device);
      case TRIAL -> {
        writeScratch(batch);
        Files.delete(folder.scratch());
      }
    }
    return offset;
  }

  private void writeScratch(List<Change> batch) throws IOException {
    Files.deleteIfExists(folder.scratch());
    try {
      appendAll(folder.scratch(), batch);
    } catch (IOException e) {
      Files.deleteIfExists(folder.scratch());
      throw e;
    }
  }

  private long appendAll(Path file, List<Change> batch) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      long start = channel.size();
      try {
        long end = start;
        for (Change change : batch) {
          for (int done = 0; done < change.bytes.length; ) {
            done += device.write(channel, piece(change.bytes, done), end + done);
          }
          end += change.bytes.length;
        }
        device.sync(file, channel);
      } catch (IOException e) {
        // Linux may keep pages that it failed to write, and a restart would take them for stored.
        channel.truncate(start);
        throw e;
      }
      return start;
    }
  }

  private static ByteBuffer piece(byte[] bytes, int from) {
    return ByteBuffer.wrap(bytes, from, Math.min(TRANSFER_BYTES, bytes.length - from));
  }
}
