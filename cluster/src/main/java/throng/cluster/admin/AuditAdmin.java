package throng.cluster.admin;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.time.temporal.ChronoUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.CatalogPart;
import throng.model.OperatorChange;
import throng.model.Role;

/**
 * The operators' audit trail. Proxies record each change of the catalog by themselves. This tells
 * them of other acts, which wait in the operator's folder while the cluster is stopped.
 */
public final class AuditAdmin {
  private static final String WAITING = "unrecorded-changes.txt";

  private final AdminClient admin;

  public AuditAdmin(AdminClient admin) {
    this.admin = admin;
  }

  /** Keeps an act for the next command that changes the cluster, or reads its trail. */
  public static void recordLater(Path dir, String what) throws IOException {
    String line = what + " at " + Instant.now().truncatedTo(SECONDS);
    Files.write(dir.resolve(WAITING), List.of(line), CREATE, APPEND, SYNC);
  }

  public void record(String what) throws IOException {
    if (admin.ask(admin.knownCatalog().nodes(Role.PROXY)).stream().anyMatch(Member::ready)) {
      handOn();
      admin.note(what);
    } else {
      recordLater(admin.dir(), what);
    }
  }

  /** From the oldest change. */
  public List<OperatorChange> list() throws IOException {
    handOn();
    return admin.catalog().get(CatalogPart.AUDIT);
  }

  void handOn() throws IOException {
    Path file = admin.dir().resolve(WAITING);
    if (Files.exists(file)) {
      for (String what : Files.readAllLines(file)) {
        admin.note(what);
      }
      Files.deleteIfExists(file);
    }
  }
}
