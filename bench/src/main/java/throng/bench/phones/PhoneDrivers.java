package throng.bench.phones;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.zip.DataFormatException;
import throng.client.FeedSource;
import throng.client.wire.Origin;
import throng.cluster.JvmLauncher;
import throng.model.Json;

/** The mover processes of one run, which share a slice of the phones. */
public final class PhoneDrivers implements AutoCloseable {
  public static final int MAX_PROCESSES = 256;

  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xmn64m",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-Xlog:all=warning:stderr");

  private final List<Process> processes = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final CompletionService<Boolean> listeners = new ExecutorCompletionService<>(threads);
  private final Map<Long, List<FeedOutcome>> unfinished = new HashMap<>();

  private PhoneDrivers() {}

  /** Throws an {@link IllegalArgumentException} unless each process would have phones. */
  public static void check(PhoneSlice slice, int processes) {
    int most = Math.min(Math.min(MAX_PROCESSES, Origin.MAX_PARTS / slice.stride()), slice.size());
    if (processes < 1 || processes > most) {
      throw new IllegalArgumentException(
          "--processes must be from 1 to " + most + ", not " + processes);
    }
  }

  /** Starts the processes, and returns once the proxies know them all. */
  public static PhoneDrivers join(Path feedFolder, FeedSource source, PhoneSlice slice, int count)
      throws IOException {
    check(slice, count);
    PhoneDrivers drivers = new PhoneDrivers();
    try {
      for (int i = 0; i < count; i++) {
        Process process =
            JvmLauncher.command(JVM_OPTIONS, PhoneDriverMain.class, List.of(feedFolder.toString()))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        drivers.processes.add(process);
        tell(process, source);
        tell(process, slice.part(i, count));
      }
      for (Process process : drivers.processes) {
        if (!PhoneDriverMain.JOINED.equals(process.inputReader().readLine())) {
          throw new IOException("a mover process could not join the cluster");
        }
      }
      return drivers;
    } catch (IOException | RuntimeException e) {
      drivers.close();
      throw e;
    }
  }

  /**
   * Sets them going on the epochs from {@code first} to just before {@code end}.
   *
   * @param live whether reports wait until they are due by the wall clock
   * @param finished hears of each epoch once every process has; calls never overlap
   */
  public void go(
      SimulationSpec story,
      long first,
      long end,
      boolean live,
      BiConsumer<Long, FeedOutcome> finished)
      throws IOException {
    for (Process process : processes) {
      tell(process, new PhoneDriverMain.Orders(story, first, end, live));
      listeners.submit(() -> listen(process, finished));
    }
  }

  /** Waits until every report has its verdict, or a process fails. */
  public void await() throws IOException, InterruptedException {
    try {
      for (int i = 0; i < processes.size(); i++) {
        if (!listeners.take().get()) {
          throw new IOException("a mover process failed");
        }
      }
    } catch (ExecutionException e) {
      throw new IOException("lost touch with a mover process: " + e.getCause(), e);
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    threads.shutdownNow();
  }

  private static void tell(Process process, Object message) throws IOException {
    OutputStream input = process.getOutputStream();
    input.write(Json.write(message));
    input.write('\n');
    input.flush();
  }

  private boolean listen(Process process, BiConsumer<Long, FeedOutcome> finished)
      throws IOException, DataFormatException, InterruptedException {
    BufferedReader lines = process.inputReader();
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      JsonNode json = Json.MAPPER.readTree(line);
      gather(json.get("epoch").asLong(), FeedOutcome.fromJson(json), finished);
    }
    return process.waitFor() == 0;
  }

  private synchronized void gather(
      long epoch, FeedOutcome part, BiConsumer<Long, FeedOutcome> finished) {
    List<FeedOutcome> parts = unfinished.computeIfAbsent(epoch, unused -> new ArrayList<>());
    parts.add(part);
    if (parts.size() == processes.size()) {
      FeedOutcome whole = new FeedOutcome();
      unfinished.remove(epoch).forEach(whole::add);
      finished.accept(epoch, whole);
    }
  }
}
