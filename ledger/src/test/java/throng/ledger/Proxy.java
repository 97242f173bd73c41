package throng.ledger;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.ledger.ratis.RatisLedger;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Revocations;
import throng.net.Settings;
import throng.net.tls.Credentials;

/** A place in a {@link LedgerCluster}: a real ledger that a test can stop, and its disk. */
public final class Proxy {
  public final Node node;
  public Credentials credentials;
  private final Path home;
  private Settings settings;
  private @Nullable RatisLedger ledger;
  private RecordingReplica replica = new RecordingReplica();

  Proxy(Node node, Path home, Settings settings) throws IOException {
    this.credentials = Credentials.load(home);
    this.node = node;
    this.home = home;
    this.settings = settings;
  }

  public String name() {
    return node.name();
  }

  public Path home() {
    return home;
  }

  public Path folder() {
    return home.resolve("ledger");
  }

  public Ledger ledger() {
    return Objects.requireNonNull(ledger, () -> name() + " is down");
  }

  public RecordingReplica replica() {
    return replica;
  }

  boolean isUp() {
    return ledger != null;
  }

  public String problems() {
    return String.join("; ", ledger().problems());
  }

  public void start() throws IOException {
    replica = new RecordingReplica();
    credentials = Credentials.load(home);
    credentials.setRevoked(Revocations.of(settings.catalog()));
    ledger = RatisLedger.start(settings, credentials, folder(), replica);
  }

  /** Gives it settings that name other proxies, from its next start. */
  public void resettle(Catalog catalog) {
    settings = new Settings(name(), settings.parameters(), catalog, "", settings.routes(), 0);
  }

  public void stop() {
    if (ledger != null) {
      ledger.close();
      ledger = null;
    }
  }

  public void wipe() throws IOException {
    stop();
    MoreFiles.deleteRecursively(folder(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  public void backUp() throws IOException {
    stop();
    try (Stream<Path> files = Files.walk(folder())) {
      for (Path file : files.toList()) {
        Files.copy(file, home.resolve("backup").resolve(folder().relativize(file)));
      }
    }
  }

  public void restoreBackup() throws IOException {
    wipe();
    Files.move(home.resolve("backup"), folder());
  }

  /** The index of the first entry in its log's files. */
  public long logStart() {
    return files("log_.*").stream()
        .map(file -> file.getFileName().toString().replaceAll("[a-z_]+([0-9]+).*", "$1"))
        .mapToLong(Long::parseLong)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The files that Ratis uses whose names match, in order of name. */
  public List<Path> files(String pattern) {
    // Unlike Files.walk, this does not fail on a file that is purged meanwhile.
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(folder().resolve("raft")))
        .filter(file -> file.getFileName().toString().matches(pattern))
        .sorted()
        .toList();
  }

  @Override
  public String toString() {
    return isUp() ? name() + " " + ledger().problems() + " " + replica.lines() : name() + " (down)";
  }
}
