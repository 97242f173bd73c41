package throng.gateway.partner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.gateway.answer.AnswerJson;
import throng.net.DurableFiles;
import throng.net.MemoryBudget;
import throng.net.loop.Loop;

/**
 * Who asked what, as lines of JSON in {@code questions.jsonl}. A full file becomes {@code
 * questions.1.jsonl} and so on, up to the {@link AuditArchive}. Lines are written and synced once a
 * second off the loop, so a slow or full disk delays no answer. It loses lines, which a later line
 * counts.
 */
public final class AuditLog implements AutoCloseable {
  public static final long MAX_FILE_BYTES = 32 << 20;
  static final int FILES = 8;
  static final int MAX_QUESTION_BYTES = 2048;

  /** For the lines that wait to be written. One key can fill about half. */
  static final int MAX_PENDING_BYTES = 32 << 20;

  private static final int BYTES_PER_ENTRY = 512;
  private static final int LINES_PER_WRITE = 500;
  private static final int PROBE_BYTES = 64 << 10;
  private static final long FLUSH_MILLIS = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  /**
   * One request.
   *
   * @param client the address that it came from
   * @param key the name of the partner's key, never the key
   * @param from with {@code to} and {@code bounds}, what it asked about, if it was read so far
   * @param unlogged how many other requests of this key, which have no line, this line counts
   * @param question the start of the request's body
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Entry(
      Instant time,
      String client,
      @Nullable String key,
      String path,
      int status,
      BigDecimal cost,
      long millis,
      @Nullable Instant from,
      @Nullable Instant to,
      @Nullable List<BigDecimal> bounds,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long unlogged,
      String question) {
    /** As much of a body as the log keeps. */
    public static String excerpt(byte[] body) {
      return new String(body, 0, Math.min(body.length, MAX_QUESTION_BYTES), UTF_8);
    }

    private Entry counting(long others) {
      return new Entry(time, client, key, path, status, cost, millis, from, to, bounds, others, "");
    }
  }

  private final Loop loop;
  private final Path folder;
  private final long maxFileBytes;
  private final Loop.Timer timer;
  private List<Entry> pending = new ArrayList<>();

  /** By key, the last request that has no line yet, which counts the others. */
  private final Map<String, Entry> unlogged = new ConcurrentHashMap<>();

  private MemoryBudget room = newRoom();
  private boolean writing;
  private final AtomicLong dropped = new AtomicLong();
  private @Nullable String problem;
  private int lastWriteBytes;

  public AuditLog(Loop loop, Path folder, long maxFileBytes) {
    this.loop = loop;
    this.folder = folder;
    this.maxFileBytes = maxFileBytes;
    timer = loop.repeat(FLUSH_MILLIS, this::flush);
  }

  public void add(Entry entry) {
    if (room.open(Strings.nullToEmpty(entry.key))
        .resize(BYTES_PER_ENTRY + 2L * entry.question.length())) {
      pending.add(entry);
    } else {
      drop(entry);
    }
  }

  /** Counts a request that gets no line of its own. All of a key's share one in the next write. */
  public void count(Entry entry) {
    unlogged.merge(
        Strings.nullToEmpty(entry.key),
        entry.counting(entry.unlogged),
        (earlier, later) -> later.counting(earlier.unlogged + 1 + later.unlogged));
  }

  private void drop(Entry entry) {
    dropped.incrementAndGet();
    count(entry);
  }

  /** How many entries were lost. */
  public long dropped() {
    return dropped.get();
  }

  /** Why the last write failed, if it did and another would too. */
  public @Nullable String problem() {
    return problem;
  }

  @Override
  public void close() {
    timer.cancel();
    try {
      write(takePending());
    } catch (IOException e) {
      LOG.warn("the last lines of the audit log were not written: {}", e.toString());
    }
  }

  private void flush() {
    if (writing || (pending.isEmpty() && unlogged.isEmpty() && problem == null)) {
      return;
    }
    writing = true;
    List<Entry> batch = takePending();
    boolean probing = batch.isEmpty() && problem != null;
    loop.when(
        loop.offload(() -> probing ? probe() : write(batch)),
        file -> {
          writing = false;
          problem = null;
        },
        failure -> {
          writing = false;
          problem = "the audit log can't be written: " + failure.getMessage();
        });
  }

  private List<Entry> takePending() {
    List<Entry> batch = pending;
    pending = new ArrayList<>();
    room = newRoom();
    return batch;
  }

  private static MemoryBudget newRoom() {
    return new MemoryBudget(Math.min(MAX_PENDING_BYTES, MemoryBudget.partOfMemory(32)));
  }

  /** Synchronized, since {@link #close} may come during a flush. */
  private synchronized Path write(List<Entry> batch) throws IOException {
    List<Entry> lines = new ArrayList<>(batch);
    List.copyOf(unlogged.keySet()).forEach(key -> lines.add(unlogged.remove(key)));
    int written = 0;
    try {
      for (List<Entry> some : Lists.partition(lines, LINES_PER_WRITE)) {
        append(some);
        written += some.size();
      }
    } finally {
      batch.stream().skip(written).forEach(this::drop);
      lines.stream().skip(Math.max(written, batch.size())).forEach(this::count);
    }
    if (!lines.isEmpty()) {
      sync();
    }
    return file(0);
  }

  private void append(List<Entry> batch) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (Entry entry : batch) {
      lines.writeBytes(AnswerJson.write(entry));
      lines.write('\n');
    }
    lastWriteBytes = lines.size();
    makeRoom();
    try (FileChannel file = FileChannel.open(file(0), CREATE, APPEND)) {
      long before = file.size();
      try {
        lines.writeTo(Channels.newOutputStream(file));
      } catch (IOException e) {
        // A full disk takes some of the bytes.
        file.truncate(before);
        throw e;
      }
    }
  }

  /** Fails as the last write would now. It writes beside the log, which a shipper may follow. */
  private synchronized Path probe() throws IOException {
    makeRoom();
    Path probe = folder.resolve("probe");
    try {
      return Files.write(probe, new byte[PROBE_BYTES], CREATE, WRITE, SYNC);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  private void makeRoom() throws IOException {
    DurableFiles.createFolders(folder);
    long size = cutTornLine();
    if (size > 0 && size + lastWriteBytes > maxFileBytes) {
      rotate();
    }
  }

  private void rotate() throws IOException {
    sync();
    if (Files.exists(file(FILES - 1)) && Files.exists(file(FILES - 2))) {
      try {
        AuditArchive.absorb(file(FILES - 1), file(FILES - 2), maxFileBytes);
      } catch (IOException e) {
        // Dropping the oldest file needs no room, so a full disk does not end the log.
        LOG.warn("the audit log's oldest file is dropped whole: {}", e.toString());
      }
    }
    for (int age = FILES - 1; age > 0; age--) {
      if (Files.exists(file(age - 1))) {
        DurableFiles.move(file(age - 1), file(age));
      }
    }
  }

  private void sync() throws IOException {
    DurableFiles.sync(file(0));
    DurableFiles.sync(folder);
  }

  /** Removes the part of a line that a crash may have left, and returns the file's size. */
  private long cutTornLine() throws IOException {
    try (FileChannel file = FileChannel.open(file(0), CREATE, READ, WRITE)) {
      long end = file.size();
      ByteBuffer last = ByteBuffer.allocate(1);
      while (end > 0 && file.read(last.clear(), end - 1) == 1 && last.get(0) != '\n') {
        end--;
      }
      return file.truncate(end).size();
    }
  }

  private Path file(int age) {
    return folder.resolve(age == 0 ? "questions.jsonl" : "questions." + age + ".jsonl");
  }
}
